# Prometheus could not scrape the cluster of the installation guide

**Symptom.** A model that followed the guide with the packages found every store node down in Prometheus, with the error `EOF`.

**Cause.** A node that listens on a loopback address serves HTTP, also in a cluster with TLS. The shipped scrape configuration always used HTTPS, and its test uses another address.

**Fix.** The job `pagestage` uses HTTP for a loopback target.

**Test.** There is no automatic one. With Debian's Prometheus 2.42, four store nodes and a primary on `127.0.0.1` were up after the change. `test_dashboard_and_alerts_work_with_prometheus` covers the other addresses.
