# The systemd unit, and an authority that was never renewed

Found by independent testers (models), by reading.

- The unit set `LimitNICE` twice, and the second took away the priority that the first gave the node. The first is enough for both purposes.
- systemd's default start limit left a node stopped for good after five quick failures, even if their cause passed. The unit turns it off.
- `init` issued ten-year certificates from an authority that might expire the next day. It now signs the authority anew, with the same key and name, so
  old and new copies of `ca.pem` and `node.pem` work together.

`tests/system/test_service_files.py` shows them. The unit is only parsed there, not run under systemd.
