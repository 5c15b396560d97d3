//! Deserialization of the persistent maps in the catalog.

use std::collections::BTreeMap;

use imbl::OrdMap;
use serde::{Deserialize, Deserializer};

/// The deserializer of [`OrdMap`] allocates whatever length the input declares.
pub(super) fn deserialize_map<'de, D, K, V>(deserializer: D) -> Result<OrdMap<K, V>, D::Error>
where
    D: Deserializer<'de>,
    K: Deserialize<'de> + Ord + Clone,
    V: Deserialize<'de> + Clone,
{
    BTreeMap::<K, V>::deserialize(deserializer).map(OrdMap::from_iter)
}
