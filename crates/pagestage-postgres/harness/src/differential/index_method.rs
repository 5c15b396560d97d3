//! The indexes that schedules build, on tables with the columns `id`, `key` and `payload`.
//!
//! An index is named `METHOD_NUMBER`. Its expression contains the number, so a query can select
//! exactly that index.

/// How a scan of the index is compared with a sequential scan.
pub enum Scan {
    /// Both return the same rows for this predicate.
    Predicate(&'static str),
    /// An ordering by distance that returns all rows, and no others.
    Distance,
    /// Like [`Self::Distance`], but some elements of the HNSW graph can be unreachable. Its pages must
    /// have all rows, and the scan must return 1% of them unless VACUUM has removed an element.
    GraphDistance,
    /// The planner can choose any index on `id`, and then needs no other column.
    Ambiguous,
}

impl Scan {
    /// Returns a predicate that the index with `number` in its name can serve exactly.
    pub fn get_predicate(&self, number: &str) -> Option<String> {
        match self {
            Self::Predicate(predicate) => Some(predicate.replace("{number}", number)),
            Self::Distance | Self::GraphDistance => None,
            Self::Ambiguous => Some("id >= 0".into()),
        }
    }
}

pub struct IndexMethod {
    pub name: &'static str,
    /// The part of `CREATE INDEX` after `USING`.
    pub definition: &'static str,
    pub scan: Scan,
    /// A statement that reorganizes the index.
    pub maintenance: &'static str,
}

pub const DISTANCE: &str =
    "ARRAY[key + {number}, id * 389 % 1009, id / 7]::vector(3) <-> '[0,0,0]'";

const VACUUM: &str = "VACUUM {table}";
const IN_BOX: Scan = Scan::Predicate("point(key + {number}, id) <@ box '(0,0),(1e9,1e9)'");
const IN_ENVELOPE: Scan =
    Scan::Predicate("ST_Point(key + {number}, id) && ST_MakeEnvelope(0, 0, 1e9, 1e9)");

pub const INDEX_METHODS: &[IndexMethod] = &[
    IndexMethod {
        name: "btree",
        definition: "btree ((key + {number}))",
        scan: Scan::Predicate("key + {number} >= 0"),
        maintenance: VACUUM,
    },
    // Large enough for an upload as extents.
    IndexMethod {
        name: "sparse",
        definition: "btree (repeat(md5((id + key + {number})::text), 4)) WITH (fillfactor = 10)",
        scan: Scan::Predicate("repeat(md5((id + key + {number})::text), 4) > ''"),
        maintenance: VACUUM,
    },
    // Without an expression, `ALTER COLUMN TYPE` can reuse the storage.
    IndexMethod {
        name: "unique",
        definition: "btree (id)",
        scan: Scan::Ambiguous,
        maintenance: "CLUSTER {table} USING {new_index}",
    },
    IndexMethod {
        name: "hash",
        definition: "hash ((key % 200 + {number}))",
        scan: Scan::Predicate(
            "key % 200 + {number} = ANY (ARRAY(SELECT generate_series({number}, {number} + 199)))",
        ),
        maintenance: VACUUM,
    },
    IndexMethod {
        name: "gist",
        definition: "gist (point(key + {number}, id)) WITH (buffering = on)",
        scan: IN_BOX,
        maintenance: VACUUM,
    },
    IndexMethod {
        name: "spgist",
        definition: "spgist (point(key + {number}, id))",
        scan: IN_BOX,
        maintenance: VACUUM,
    },
    IndexMethod {
        name: "gin",
        definition: "gin ((ARRAY[key % 3, id + {number}])) WITH (gin_pending_list_limit = 64)",
        scan: Scan::Predicate("ARRAY[key % 3, id + {number}] && '{0,1,2}'"),
        maintenance: "SELECT gin_clean_pending_list('{new_index}') IS NULL",
    },
    IndexMethod {
        name: "brin",
        definition: "brin ((key + {number})) WITH (pages_per_range = 1)",
        scan: Scan::Predicate("key + {number} BETWEEN {number} + 100 AND {number} + 600"),
        maintenance: "SELECT brin_summarize_new_values('{new_index}') IS NULL",
    },
    IndexMethod {
        name: "bloom",
        definition: "bloom ((key % 4 + {number}))",
        scan: Scan::Predicate(
            "key % 4 + {number} = ANY (ARRAY(SELECT generate_series({number}, {number} + 3)))",
        ),
        maintenance: VACUUM,
    },
    IndexMethod {
        name: "postgis",
        definition: "gist (ST_Point(key + {number}, id))",
        scan: IN_ENVELOPE,
        maintenance: VACUUM,
    },
    IndexMethod {
        name: "hnsw",
        definition: "hnsw ((ARRAY[key + {number}, id * 389 % 1009, id / 7]::vector(3)) vector_l2_ops) \
                     WITH (m = 8, ef_construction = 16)",
        scan: Scan::GraphDistance,
        maintenance: VACUUM,
    },
    IndexMethod {
        name: "ivfflat",
        definition: "ivfflat ((ARRAY[key + {number}, id * 389 % 1009, id / 7]::vector(3)) vector_l2_ops) \
                     WITH (lists = 4)",
        scan: Scan::Distance,
        maintenance: VACUUM,
    },
];

/// Returns the method and the number in an index's name.
pub fn parse_index_name(name: &str) -> Option<(&'static IndexMethod, &str)> {
    let mut parts = name.split('_');
    let method_name = parts.next()?;
    let method = INDEX_METHODS
        .iter()
        .find(|method| method.name == method_name)?;
    Some((method, parts.next()?))
}
