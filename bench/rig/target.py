"""Where the cluster is. A plain value, so that each client process can make its own connection."""

from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

import chunkwise
from chunkwise.transport import Transport


@dataclass(frozen=True)
class Target:
    folder: Path  # A local cluster's folder, or the credentials of one at `addresses`.
    addresses: Sequence[str] = ()
    table: str = "txns"

    def connect(self, token: str | None = None) -> chunkwise.Database:
        """By default with the cluster's own token."""
        where = self.addresses or self.folder
        return chunkwise.connect(where, token=token or self.token, ca_file=self._authority)

    def transport(self) -> Transport:
        """For bare requests, to `addresses` and no other nodes."""
        return Transport(lambda: self.addresses, self.token, self._authority)

    @property
    def token(self) -> str:
        return (self.folder / "token").read_text().strip()

    @property
    def _authority(self) -> Path | None:
        path = self.folder / "ca.pem"
        return path if path.exists() else None
