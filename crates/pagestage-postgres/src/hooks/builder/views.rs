//! The SQL functions behind the view `pagestage_builders`, and the names in `pagestage_builds`.

use pgrx::prelude::*;

use crate::error::OrRaise;
use crate::hooks::views::encode_name;
use crate::shared::{node, read_only};

/// Returns one row for each slot. A standby uses no builders.
#[pg_extern(sql = false)]
fn list_builders() -> TableIterator<'static, (name!(name, String), name!(is_free, bool))> {
    let builders = match read_only::is_standby() {
        true => Vec::new(),
        false => node::get_manager().or_raise().list_builders().or_raise(),
    };
    TableIterator::new(builders.into_iter().flat_map(|builder| {
        (0..builder.slot_count).map(move |slot_index| {
            (
                encode_name(&builder.name),
                slot_index < builder.free_slot_count,
            )
        })
    }))
}

#[pg_extern(sql = false)]
#[allow(clippy::type_complexity)]
fn list_build_names() -> TableIterator<
    'static,
    (
        name!(build_id, String),
        name!(index_name, Option<String>),
        name!(builder, Option<String>),
    ),
> {
    let builds = match read_only::is_standby() {
        true => Vec::new(),
        false => node::get_manager().or_raise().list_builds().or_raise(),
    };
    TableIterator::new(builds.into_iter().map(|progress| {
        let [name, builder] =
            [progress.name, progress.builder].map(|text| text.as_deref().map(encode_name));
        (progress.build.to_string(), name, builder)
    }))
}
