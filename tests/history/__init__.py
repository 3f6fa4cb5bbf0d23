"""Records what clients see of a failing cluster, and checks it. See docs/internals/checking.md."""
