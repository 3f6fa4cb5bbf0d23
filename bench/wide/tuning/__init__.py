"""Jobs that have been looked into, and so no longer count for a score."""
