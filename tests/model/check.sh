#!/bin/bash
# Model-checks recovery.pml and voters.pml with Spin. Every search is exhaustive within its bounds.
#   check.sh        the rule holds at small bounds, and each weakening of it fails (under a minute)
#   check.sh deep   the rule holds at larger bounds (minutes, and several GB of memory)
set -euo pipefail
models=$(realpath "$(dirname "$0")")
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cd "$work"

# check holds|fails MEMBERS BALLOTS ENTRIES FAULTS [WEAKENING]
check() { search recovery faults "$@"; }
# check_voters holds|fails MEMBERS BALLOTS ENTRIES FOUNDERS [WEAKENING]
check_voters() { search voters founders "$@"; }

search() {
  local model=$models/$1.pml bound=$2 expected=$3 found=incomplete
  shift 2
  spin -DMEMBERS="$2" -DBALLOTS="$3" -DENTRIES="$4" -D"${bound^^}=$5" ${6:+-D$6} -a "$model" >/dev/null
  clang-19 -O2 -w -DSAFETY -DNOREDUCE -DNOFAIR -DMEMLIM=24000 -o pan pan.c
  ./pan -n -E -m100000 -w"$hash_bits" >result || true
  if grep -q 'assertion violated' result; then
    found=fails
  elif grep -q 'errors: 0' result && ! grep -qE 'not completed|depth too small' result; then
    found=holds
  fi
  printf '%s: %s members, %s ballots, %s entries, %s %s %s(%s states)\n' "$found" "$2" "$3" \
    "$4" "$5" "$bound" "${6:+$6 }" "$(awk '/states, stored/ { print $1 }' result)"
  [[ $found == "$expected" ]] || { cat result; exit 1; }
}

if [[ ${1:-} == deep ]]; then
  hash_bits=27
  check holds 3 2 4 1
  check holds 3 2 3 2
  check holds 3 1 4 3
  check holds 5 2 3 1
  check holds 5 1 4 2
  check_voters holds 3 2 4 1
  check_voters holds 3 2 4 3
else
  hash_bits=22
  check holds 3 1 3 2
  check holds 3 2 3 1
  check holds 5 1 3 2
  check fails 3 1 3 1 WEAK_VOTE_AT_ONCE
  check fails 5 1 3 1 WEAK_CATCH_UP_ONLY
  check fails 3 1 3 1 WEAK_PLAIN_MAJORITY
  check fails 3 1 3 2 WEAK_TWO_HIDDEN_ROLLBACKS
  check fails 5 1 3 2 WEAK_SOME_LEFT_OUT
  check fails 3 1 3 2 WEAK_MARK_IS_NO_FLOOR
  check_voters holds 3 1 4 1
  check_voters holds 3 1 3 3
  check_voters fails 3 1 3 1 WEAK_NO_WITNESSES
  check_voters fails 3 1 4 1 WEAK_WITNESSES_FOR_ONE_VOTER
  check_voters fails 3 1 4 1 WEAK_ONE_ROUND
  check_voters fails 3 1 3 3 WEAK_WITNESSED_IN_ANY_TERM
fi
