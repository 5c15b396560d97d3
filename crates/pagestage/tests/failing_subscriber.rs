//! A host whose `tracing` subscriber panics. The subscriber is global, so this is a separate binary.

mod support;

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread;

use support::*;
use tracing_subscriber::prelude::*;

static IS_FAILING: AtomicBool = AtomicBool::new(false);

/// Panics in the service's threads that answer requests.
struct FailingLayer;

impl<S: tracing::Subscriber> tracing_subscriber::Layer<S> for FailingLayer {
    fn on_event(&self, _: &tracing::Event<'_>, _: tracing_subscriber::layer::Context<'_, S>) {
        let is_serving = matches!(thread::current().name(), Some("request" | "publisher"));
        assert!(
            !(is_serving && IS_FAILING.load(SeqCst)),
            "the log write failed"
        );
    }
}

#[test]
fn panic_of_a_service_thread_answers_the_request_even_if_its_report_panics() {
    tracing_subscriber::registry().with(FailingLayer).init();
    let node = TestNode::start(|_| {});
    let manager = node.attach();
    IS_FAILING.store(true, SeqCst);
    let builder = thread::spawn(move || {
        let build = manager.begin_build(NUMBER, BuildOptions::default())?;
        build.finish(|_| Ok(()))?;
        manager.check_health()
    });
    wait_until(|| {
        builder
            .is_finished()
            .then_some(())
            .ok_or("the request has no answer")
    });
    assert!(builder.join().unwrap().is_err());
    assert_error!(node.manager.check_health(), Error::NodeStopped { .. });
}
