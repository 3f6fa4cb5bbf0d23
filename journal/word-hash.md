# The hash of a word, and the vector state after a checksum

Two defects that a profile of jobs with large state showed. Neither changed an answer.

## One multiplication clusters

Dicts, sets, sinks and memos took the top bits of `word * 2**64 / golden ratio`. That is perfect for 0, 1, 2, ..., but any evenly spaced keys
get evenly spaced slots, and for some spacings the slots are neighbours. One job's device ids were such, and it spent 251 of its 395 ns a record in one probe loop.

Each candidate filled tables of 512, 8,192 and 131,072 slots to a half, by linear probing, with 500 families of keys: every step up to 399, powers of two,
units of time, multipliers that generators of ids use, addresses, floats and packed pairs. Random hashes take 1.5 probes a key.

| hash | mean probes | worst family |
|---|--:|--:|
| one multiplication | 67 | 30,460 |
| xor with the top half, then multiply, as the fold of rows had | 3.4 | 1,089 |
| both halves of a 128-bit product, xored | 67 | 30,460 |
| multiply, swap the bytes, multiply | 1.50 | 5.0 |
| multiply, xor with the top half, multiply by another constant | 1.51 | 7.6 |
| **the same with one constant** | **1.49** | **2.6** |

The wide product was my first guess, and gains nothing where the top bits are used: for small keys its upper half is small too.
Changing only the constant moves the bad spacings elsewhere.

`base/word_hash.h` has the last. A key of n words takes n + 1 multiplications. Nothing stored or placed uses it: `leading_hash`, samples and `hash_key` are as they were.
The hash of short texts and the leading hash already mixed twice. Two direct-mapped filters keep one multiplication, as a collision there costs one more look and never a chain.

## The checksum left the vector registers dirty

Debian's `libxxhash` returns from its AVX-512 loop without `vzeroupper`. On an Intel Xeon, `pow` then took 242 ns in place of 21. On the AMD EPYC that
I had, the state was dirty too, but `pow` took 18 ns either way, so I could not measure the gain. `checksum` now clears the state.

I asked the processor (`xgetbv`) after a call of every other library with vector code of its own: zstd both ways, zlib's CRC, OpenSSL's digests and both TLS ciphers,
simdjson's parser and validator, PCRE2's JIT and `memcpy`. All left it clear.
