"""Every byte of a file is read, or the load stops and says why."""

import gzip
import io
import subprocess
import tarfile

import pytest


def packed(data, *command):
    return subprocess.run(command, input=data, capture_output=True, check=True).stdout


def archive(data):
    out = io.BytesIO()
    with tarfile.open(fileobj=out, mode="w:gz") as tar:
        member = tarfile.TarInfo("a.csv")
        member.size = len(data)
        tar.addfile(member, io.BytesIO(data))
    return out.getvalue()


ONE, TWO = b"id,name\n1,Ann\n", b"2,Bob\n"
FIRST, SECOND = gzip.compress(ONE, mtime=0), gzip.compress(TWO, mtime=0)
SOUND = {
    "padded members": lambda: FIRST + bytes(700) + SECOND + bytes(3),
    "tiny members": lambda: b"".join(gzip.compress(bytes([byte])) for byte in ONE + TWO),
    "tiny frames": lambda: packed(ONE[:1], "zstd") + packed(ONE[1:] + TWO, "zstd"),
    "pzstd": lambda: packed(ONE + TWO, "pzstd", "-c"),
    "long window": lambda: packed(ONE + TWO, "zstd", "--long=31"),
    "utf-32": lambda: (ONE + TWO).decode().encode("utf-32"),
    "utf-32-be": lambda: ("\ufeff" + (ONE + TWO).decode()).encode("utf-32-be"),
    "joined with marks": lambda: ONE + '\ufeff"id","name"\n'.encode() + TWO,
    "a mark before a record": lambda: ONE + "\ufeff".encode() + TWO,
    "a title that opens a quote": lambda: b'"Best" shops\n' + ONE + TWO,
    "json with CR": lambda: b'{"id": 1, "name": "Ann"}\r{"id": 2, "name": "Bob"}\r',
}


@pytest.mark.parametrize("name", SOUND)
def test_all_of_a_sound_file_is_read(load, name):
    assert load(SOUND[name](), "--key id") == [(1, "Ann"), (2, "Bob")]


DAMAGED = {
    "a flipped bit": (FIRST + b"\x1e" + SECOND[1:], "damaged"),
    "appended text": (FIRST + TWO, "damaged"),
    "text after padding": (FIRST + bytes(9) + TWO, "damaged"),
    "a member's first byte": (FIRST + SECOND[:1], "cut short"),
    "tar": (archive(ONE), "packed with tar"),
    "xz": (b"\xfd7zXZ\0\0", "packed with xz"),
    "utf-16 without a mark": (ONE.decode().encode("utf-16-le"), "not UTF-8"),
}


@pytest.mark.parametrize("options", ["--key id", "--key a --columns a,b"])
@pytest.mark.parametrize("name", DAMAGED)
def test_bytes_that_cannot_be_read_stop_the_load(load, name, options):
    assert DAMAGED[name][1] in load(DAMAGED[name][0], options)


@pytest.mark.parametrize("encoding, name", [("windows-1255", "דוד"), ("windows-1258", "Vinh")])
def test_the_last_letter_is_kept(load, encoding, name):
    assert load(f"id,n\n1,{name}".encode(encoding), f"--key id --encoding {encoding}") == [
        (1, name)
    ]
