//! `relation list` and `relation drop`.

use anyhow::Result;
use pagestage_proto::{DatabaseId, ForkSizes, Generation, Lsn, ReadPoint, RelationNumber};
use serde::Serialize;
use serde_json::json;

use super::scan::count_pages;
use super::{RelationNotFound, RelationSelector};
use crate::cluster_directory::{ClusterDirectory, list_databases};
use crate::output::{Report, convert_pages_to_bytes, format_table};

#[derive(clap::Args)]
pub struct ListArguments {
    #[command(flatten)]
    cluster: ClusterDirectory,
    /// List only this database
    #[arg(long, value_name = "NUMBER")]
    database: Option<DatabaseId>,
    /// List only this relation
    #[arg(long, value_name = "NUMBER")]
    relation: Option<RelationNumber>,
    /// List the relations at this LSN of the database [default: the latest]
    #[arg(long, requires = "database")]
    lsn: Option<Lsn>,
}

#[derive(Serialize)]
struct RelationRow {
    database: DatabaseId,
    relation: RelationNumber,
    generation: Generation,
    page_count: u64,
    fork_page_counts: ForkSizes,
    created_lsn: Lsn,
}

pub fn list_relations(arguments: &ListArguments) -> Result<Report> {
    let mut client = arguments.cluster.create_client()?;
    let mut rows = Vec::new();
    for database in list_databases(&mut client, arguments.database)? {
        let (_, relations) = client.list_relations(
            database,
            arguments.lsn.map_or(ReadPoint::Latest, ReadPoint::At),
        )?;
        let selected_relations = relations.iter().filter(|info| {
            arguments
                .relation
                .is_none_or(|number| number == info.relation.number)
        });
        rows.extend(selected_relations.map(|info| RelationRow {
            database,
            relation: info.relation.number,
            generation: info.relation.generation,
            page_count: count_pages(info),
            fork_page_counts: info.fork_sizes,
            created_lsn: info.created_lsn,
        }));
    }
    Ok(Report::new(
        format_relations(&rows),
        json!({"relations": rows}),
    ))
}

fn format_relations(rows: &[RelationRow]) -> String {
    if rows.is_empty() {
        return "No relations.".to_owned();
    }
    let cells = rows.iter().map(|row| {
        [
            row.database.to_string(),
            row.relation.to_string(),
            row.page_count.to_string(),
            convert_pages_to_bytes(row.page_count).to_string(),
            row.created_lsn.to_string(),
        ]
    });
    format_table(
        ["DATABASE", "RELATION", "PAGES", "SIZE", "CREATED LSN"],
        cells,
    )
}

pub fn drop_relation(selector: &RelationSelector) -> Result<Report> {
    let RelationSelector {
        ref cluster,
        database,
        relation,
    } = *selector;
    let node = cluster.attach_compute_node(database)?;
    let not_found = RelationNotFound {
        database,
        relation,
        detail: String::new(),
    };
    let result = (node.storage().lookup_relation(relation)?)
        .map(|descriptor| node.pool().drop_relation(descriptor.relation));
    // On a full store, a flush would wait for the refused pages of other relations.
    if result.is_none() && !cluster.has_relation(database, relation)? {
        return Err(not_found.into());
    }
    // Also before an error: the drop of another command may not be durable yet.
    let lsn = node.storage().flush_log()?;
    result.ok_or(not_found)??;
    let text =
        format!("Dropped relation {relation} of database {database}; it is gone at LSN {lsn}");
    Ok(Report::new(
        text,
        json!({"database": database, "relation": relation, "lsn": lsn}),
    ))
}
