//! Every type that is decoded from a connection, a log or a versioned file.

use pagestage_proto::bulk::{BulkRequest, BulkResult};
use pagestage_proto::{AppendRequest, AppendResponse, Request, ResponseResult, decode, encode};
use pagestage_store::testing::{FormatVisitor, visit_internal_formats};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::Target;
use crate::generator::generate_value;
use crate::input::Input;

/// Decodes raw and damaged messages, and checks that each accepted one survives a round trip.
pub fn create_messages_target() -> Target {
    Box::new(|data| {
        let mut checker = MessageChecker(data);
        checker.visit_format::<Request>();
        checker.visit_format::<ResponseResult>();
        checker.visit_format::<AppendRequest>();
        checker.visit_format::<AppendResponse>();
        checker.visit_format::<BulkRequest>();
        checker.visit_format::<BulkResult>();
        visit_internal_formats(&mut checker);
    })
}

struct MessageChecker<'a>(&'a [u8]);

impl FormatVisitor for MessageChecker<'_> {
    fn visit_format<T: Serialize + DeserializeOwned>(&mut self) {
        let input = &mut Input(self.0);
        let damaged_value = generate_value::<T>(input, &[]).and_then(|value| {
            let mut encoded = check_round_trip(&value);
            input.damage_bytes(&mut encoded);
            decode::<T>(&encoded).ok()
        });
        for value in [damaged_value, decode(self.0).ok()].iter().flatten() {
            check_round_trip(value);
        }
    }
}

/// Returns the encoding of `value`.
fn check_round_trip<T: Serialize + DeserializeOwned>(value: &T) -> Vec<u8> {
    let encoded = encode(value);
    let reencoded = encode(&decode::<T>(&encoded).expect("an encoded value decodes"));
    // Protobuf writes the unknown fields of a Raft message in hash order.
    let sort_bytes = |mut bytes: Vec<u8>| {
        bytes.sort_unstable();
        bytes
    };
    assert!(encoded == reencoded || sort_bytes(encoded.clone()) == sort_bytes(reencoded));
    encoded
}
