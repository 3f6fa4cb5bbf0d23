"""Where the cluster is. A plain value, so that each client process can make its own connection."""

from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

import chunkwise


@dataclass(frozen=True)
class Target:
    folder: Path  # A local cluster's folder, or the credentials of one at `addresses`.
    addresses: Sequence[str] = ()
    table: str = "txns"

    def connect(self) -> chunkwise.Database:
        if not self.addresses:
            return chunkwise.connect(self.folder)
        authority = self.folder / "ca.pem"
        return chunkwise.connect(
            self.addresses,
            token=(self.folder / "token").read_text(),
            ca_file=authority if authority.exists() else None,
        )
