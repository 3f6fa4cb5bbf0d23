# hang-1240: One slow follower or two slow relays held up all writes

Found by a developer (a model) in `simulate_scale`, while [hang-1033](hang-1033-a-leader-on-a-slow-link.md) was fixed: writes still waited 35 s after the leader had resigned. It was not tried on real nodes.

**Cause.** In a cluster of many cells one follower passes on all commits, and a node left it only if it was slower than it had just been. Relays were likewise never replaced.

**Fix.** The leader [passes over](../slow-relays.md) both.

**Tests.** `tests/ingest/slow_relays_test.cpp`, and `simulate_slow_links`.
