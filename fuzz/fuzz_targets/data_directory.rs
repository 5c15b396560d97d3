#![no_main]

pagestage_libfuzzer::define_target!(create_data_directory_target);
