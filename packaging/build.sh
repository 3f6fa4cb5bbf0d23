#!/usr/bin/env bash
# usage: build.sh PROGRAM FOLDER. Puts a .deb, a relocatable tarball and the client's wheel there.
set -euo pipefail
umask 022
program=$(realpath "$1")
out=$(realpath -m "$2")
cd "$(dirname "$(realpath "$0")")/.."

version=$("$program" --version | cut -d ' ' -f 2)
architecture=$(dpkg --print-architecture)
python=python$(/usr/bin/python3 -c 'import sys; print("%d.%d" % sys.version_info[:2])')
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
mkdir -p "$out"

# lay_out PREFIX PYTHON_FOLDER DOCS_FOLDER
lay_out() {
  install -D -t "$1/bin" "$work"/bin/*
  mkdir -p "$2" "$3"
  cp -r "$work/python/chunkwise" "$2"
  cp -r README.md CHANGELOG.md LICENSE docs journal "$3"
}

make_wheel() {
  /usr/bin/python3 -m pip wheel --quiet --no-index --no-deps --no-build-isolation \
    --wheel-dir "$out" "$work/python"
}

# It brings every shared library but glibc's; the program looks in the lib/ beside its bin/.
make_tarball() {
  local name=chunkwise-$version-linux-$architecture
  local root=$work/$name
  lay_out "$root" "$root/python" "$root"
  install -D -m 644 -t "$root/etc" packaging/chunkwise.service packaging/node.conf
  ldd "$program" | awk '$2 == "=>" && $1 !~ /^lib(c|m|resolv)\.so/ { print $3 }' |
    xargs install -D -m 644 -t "$root/lib"
  tar -C "$work" --owner=0 --group=0 -czf "$out/$name.tar.gz" "$name"
}

make_deb() {
  local root=$work/deb libraries
  lay_out "$root/usr" "$root/usr/lib/python3/dist-packages" "$root/usr/share/doc/chunkwise"
  install -D -m 644 -t "$root/lib/systemd/system" packaging/chunkwise.service
  install -D -m 644 -t "$root/etc/chunkwise" packaging/node.conf
  install -D -t "$root/DEBIAN" packaging/postinst
  echo /etc/chunkwise/node.conf >"$root/DEBIAN/conffiles"
  install -D /dev/null "$work/debian/control"
  libraries=$(cd "$work" && dpkg-shlibdeps --warnings=0 -O bin/chunkwise)
  cat >"$root/DEBIAN/control" <<TEXT
Package: chunkwise
Version: $version
Architecture: $architecture
Maintainer: The Chunkwise project
Section: database
Priority: optional
Depends: ${libraries#shlibs:Depends=}, $python, python3, tzdata, adduser
Description: replicated data store that runs plain Python in parallel
 The node, the command line and the Python client.
TEXT
  dpkg-deb --root-owner-group -Zzstd --build "$root" "$out" >/dev/null
}

# The runners of other Pythons need no library but the program's, and their environment's.
mkdir "$work/bin"
for each in "$program" "$program"-python3.*; do
  [[ ! -f $each ]] || strip -o "$work/bin/$(basename "$each")" "$each"
done
mkdir "$work/python"
tar -C python --exclude=__pycache__ -c chunkwise pyproject.toml | tar -C "$work/python" -x
make_tarball
make_deb
make_wheel
ls -1 "$out"
