//! Addresses for the servers of tests that run at the same time.

use std::net::Ipv4Addr;

/// Returns a random address in 127.0.0.0/8, outside the 127.0.0.0/16 that tests name explicitly.
///
/// No other socket takes a port that a stopped server has released there. On a shared address, that
/// server could not restart, and its clients could reach another test's server.
pub fn choose_loopback_address() -> Ipv4Addr {
    let [second, third, fourth] = [(); 3].map(|()| rand::random_range(1..u8::MAX));
    Ipv4Addr::new(127, second, third, fourth)
}
