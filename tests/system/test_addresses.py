"""A name may have several addresses, of which only some work."""

import contextlib
import os
import socket
import subprocess

import pytest
from local_cluster import find_program

# Gives "localhost" the addresses 127.0.0.2 and 127.0.0.1, in that order.
TWO_ADDRESSES = r"""
#include <cstring>
#include <dlfcn.h>
#include <netdb.h>
extern "C" int getaddrinfo(const char* name, const char* port, const addrinfo* hints,
                           addrinfo** out) {
  const auto real = reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"));
  if (name == nullptr || strcmp(name, "localhost") != 0) return real(name, port, hints, out);
  return real("127.0.0.2", port, hints, out) ?: real("127.0.0.1", port, hints, &(*out)->ai_next);
}
"""


@pytest.mark.parametrize("first", ["refuses", "is silent"])
def test_the_second_address_is_tried(shared_cluster, numbers, tmp_path, first):
    library = tmp_path / "names.so"
    build = ["clang++-19", "-shared", "-fPIC", "-xc++", "-", "-o", library]
    subprocess.run(build, input=TWO_ADDRESSES, text=True, check=True)
    port = int(shared_cluster.nodes[0]["address"].rpartition(":")[2])
    with socket.socket() as other, contextlib.ExitStack() as stack:
        other.bind(("127.0.0.2", port))
        if first == "is silent":  # With a full backlog, it drops further attempts.
            other.listen(0)
            stack.enter_context(socket.create_connection(other.getsockname()))
        done = subprocess.run(
            [find_program(), "tables", "--address", f"localhost:{port}"],
            env={**os.environ, "LD_PRELOAD": str(library), "CHUNKWISE_TOKEN": shared_cluster.token},
            capture_output=True,
            text=True,
            timeout=60,
        )
    assert numbers.name in done.stdout, done.stderr
