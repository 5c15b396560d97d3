# What Patroni needs to manage servers of pagestage. Put this file, unchanged, into a directory with the
# member's own file, and pass that directory to patroni. docs/guide/patroni.md has an example.

bootstrap:
  method: pagestage
  # The member's file adds cluster, database and pgdata, which become options of the command.
  pagestage:
    command: pagestage postgres init --username postgres
    no_params: true
  dcs:
    # The store has every commit, so any standby can be promoted, however far behind it is.
    maximum_lag_on_failover: 1099511627776
    # Commits wait for the store. A primary has no WAL sender that could be synchronous.
    synchronous_mode: false
    # Keeps the primary through an outage of etcd. A demotion would remove its replication slots.
    failsafe_mode: true
    postgresql:
      # No standby streams WAL, so a member's slot would retain it forever.
      use_slots: false
      # A former primary rejoins by itself.
      use_pg_rewind: false

postgresql:
  bin_dir: /usr/lib/pagestage/postgresql-17/bin
  # The default method, pg_basebackup, would create a server that does not use the store.
  create_replica_methods: [pagestage]
  # The member's file adds cluster, database and pgdata here too.
  pagestage:
    command: pagestage postgres restore --standby
    no_params: true
    no_leader: true
  authentication:
    superuser:
      username: postgres
    # Patroni reads each member's timeline as this role.
    replication:
      username: replicator
