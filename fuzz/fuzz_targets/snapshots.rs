#![no_main]

pagestage_libfuzzer::define_target!(create_snapshots_target);
