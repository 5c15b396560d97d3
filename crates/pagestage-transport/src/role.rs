//! What a peer may do, as named by its certificate (R9).

use std::fmt;
use std::str::FromStr;

use pagestage_proto::{DatabaseId, StoreNodeId};
use rustls::pki_types::CertificateDer;
use serde::{Deserialize, Serialize};

const NAME_SUFFIX: &str = ".pagestage.internal";

/// A set of [`Permission`]s. A listener without TLS is on loopback, admits only its own user and
/// root, and treats them as [`Role::Local`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Role {
    /// Reads the public relations of all databases.
    Reader,
    Writer(DatabaseId),
    Admin,
    Store(StoreNodeId),
    Local,
    /// Opens only the monitoring endpoints.
    Monitor,
    /// Reads the public relations of one database.
    DatabaseReader(DatabaseId),
    /// Also reads that database's provisional relations, except the private ones.
    Standby(DatabaseId),
    /// Reads what a standby reads, and runs the jobs that the database's writer assigns to it.
    Builder(DatabaseId),
}

/// What a request needs.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Permission {
    /// The members, the placements and the status of nodes.
    ReadStatus,
    /// Public relations, the status of builds, and reader leases.
    ReadPublic(DatabaseId),
    /// These include a PostgreSQL server's catalogs, WAL, base copy and configuration.
    ReadProvisional(DatabaseId),
    /// Provisional relations with [`pagestage_proto::PRIVATE_RELATION_NUMBERS`], such as key files.
    ReadPrivate(DatabaseId),
    /// Attach, append and upload.
    Write(DatabaseId),
    ControlBuilds(DatabaseId),
    /// Change the membership, and end any reader lease.
    Administer,
    /// Copy and repair the data of all databases.
    Replicate,
    /// Send Raft messages in the name of this node.
    SendAs(StoreNodeId),
    /// Join the pool of builders, and upload the extents of the builds that name the builder.
    RunJobs(DatabaseId),
}

impl Role {
    pub fn has_permission(self, permission: Permission) -> bool {
        use Permission::*;
        match (self, permission) {
            (Self::Local, _) => true,
            (Self::Monitor, _) => false,
            (_, ReadStatus) | (Self::Reader, ReadPublic(_)) => true,
            (Self::DatabaseReader(own), ReadPublic(database))
            | (Self::Standby(own), ReadPublic(database) | ReadProvisional(database))
            | (
                Self::Builder(own),
                ReadPublic(database) | ReadProvisional(database) | RunJobs(database),
            )
            | (
                Self::Writer(own),
                ReadPublic(database)
                | ReadProvisional(database)
                | ReadPrivate(database)
                | Write(database)
                | ControlBuilds(database),
            ) => own == database,
            (
                Self::Admin | Self::Store(_),
                ReadPublic(_) | ReadProvisional(_) | ControlBuilds(_) | Administer,
            )
            | (Self::Store(_), ReadPrivate(_) | Replicate) => true,
            (Self::Store(own), SendAs(node)) => own == node,
            _ => false,
        }
    }

    /// Returns the DNS subject alternative name that grants this role.
    pub fn to_certificate_name(self) -> String {
        format!("{self}{NAME_SUFFIX}")
    }
}

/// Accepts the roles that a certificate can grant.
impl FromStr for Role {
    type Err = String;

    fn from_str(label: &str) -> Result<Self, String> {
        let role = match label.split_once('-') {
            None if label == "reader" => Some(Self::Reader),
            None if label == "admin" => Some(Self::Admin),
            None if label == "monitor" => Some(Self::Monitor),
            Some(("reader", database)) => database.parse().ok().map(Self::DatabaseReader),
            Some(("standby", database)) => database.parse().ok().map(Self::Standby),
            Some(("builder", database)) => database.parse().ok().map(Self::Builder),
            Some(("writer", database)) => database.parse().ok().map(Self::Writer),
            Some(("store", node)) => node.parse().ok().map(Self::Store),
            _ => None,
        };
        role.ok_or_else(|| {
            format!("{label:?} is none of the roles reader, reader-N, standby-N, builder-N, writer-N, store-N, admin and monitor")
        })
    }
}

impl fmt::Display for Role {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Reader => write!(formatter, "reader"),
            Self::DatabaseReader(database) => write!(formatter, "reader-{database}"),
            Self::Standby(database) => write!(formatter, "standby-{database}"),
            Self::Builder(database) => write!(formatter, "builder-{database}"),
            Self::Writer(database) => write!(formatter, "writer-{database}"),
            Self::Admin => write!(formatter, "admin"),
            Self::Store(node) => write!(formatter, "store-{node}"),
            Self::Local => write!(formatter, "local"),
            Self::Monitor => write!(formatter, "monitor"),
        }
    }
}

impl fmt::Display for Permission {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (action, database) = match self {
            Self::ReadStatus => return write!(formatter, "read the status of the store"),
            Self::Administer => return write!(formatter, "administer the store"),
            Self::Replicate => return write!(formatter, "replicate data"),
            Self::SendAs(node) => return write!(formatter, "send as store node {node}"),
            Self::ReadPublic(database) => ("read", database),
            Self::ReadProvisional(database) => ("read the provisional relations of", database),
            Self::ReadPrivate(database) => ("read the private relations of", database),
            Self::Write(database) => ("write", database),
            Self::RunJobs(database) => ("build for", database),
            Self::ControlBuilds(database) => ("control the builds of", database),
        };
        write!(formatter, "{action} database {database}")
    }
}

/// The roles of a peer, whose permissions add up. There is at least one.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Identity(Vec<Role>);

impl Identity {
    pub fn new(primary_role: Role, other_roles: impl IntoIterator<Item = Role>) -> Self {
        let mut roles = vec![primary_role];
        for role in other_roles {
            if !roles.contains(&role) {
                roles.push(role);
            }
        }
        Self(roles)
    }

    /// Returns the roles that the DER-encoded `certificate` names, if any. It verifies nothing.
    pub fn from_certificate(certificate: &[u8]) -> Option<Self> {
        let certificate = CertificateDer::from(certificate);
        let certificate = webpki::EndEntityCert::try_from(&certificate).ok()?;
        let mut roles = (certificate.valid_dns_names())
            .filter_map(|name| name.strip_suffix(NAME_SUFFIX)?.parse().ok());
        Some(Self::new(roles.next()?, roles))
    }

    /// Returns the first role. It names the certificate's files, and a renewal must keep it.
    pub fn get_primary_role(&self) -> Role {
        self.0[0]
    }

    pub fn get_roles(&self) -> &[Role] {
        &self.0
    }

    pub fn has_permission(&self, permission: Permission) -> bool {
        self.0.iter().any(|role| role.has_permission(permission))
    }
}

impl From<Role> for Identity {
    fn from(role: Role) -> Self {
        Self(vec![role])
    }
}

impl fmt::Display for Identity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&Vec::from_iter(self.0.iter().map(Role::to_string)).join("+"))
    }
}
