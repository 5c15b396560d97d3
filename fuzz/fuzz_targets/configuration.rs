#![no_main]

pagestage_libfuzzer::define_target!(create_configuration_target);
