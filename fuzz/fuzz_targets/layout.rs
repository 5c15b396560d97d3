#![no_main]

pagestage_libfuzzer::define_target!(create_layout_target);
