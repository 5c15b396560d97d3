#![no_main]

pagestage_libfuzzer::define_target!(create_images_target);
