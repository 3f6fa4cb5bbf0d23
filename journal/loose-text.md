# Text without interning

## The problem

In 348de94 every str in native code was interned, so that its address could stand for it. `ip.rsplit(".", 1)[0] + ".0/24"` interned
the field, both pieces and the sum, and a collection came about every thousand atoms. `rsplit`, `title`, any case change beyond ASCII, most formats
and all of `unicodedata` went to CPython, behind a memo that varied text always missed. The wide set's text jobs cost 40 to 640 ns a record,
where DuckDB takes 20 to 55.

## Options

| design | verdict |
|---|---|
| short strs inside the word | Not built. Seven bytes fit, and the table's ids have 9 to 15 |
| no interning, with a hash kept in each str | Not built. Sinks, dict lookups, `==` and the vector loops all compare words, and each would need a second form |
| intern at the first use that needs it | Not built. The vector loops would meet a call where they now gather a word |
| **intern only a str that some use keeps** | Chosen. After emission, the uses of each result's word are followed through phis. Unless all are marked as reading, the operation interns its result. An unmarked use therefore errs on the safe side |

The price is that one rare branch that keeps a computed str makes every record intern it. A field does not pay that: its reading and keeping
uses get separate loads.

Unicode comes from CPython, one question for each character. ICU here has Unicode 15 and CPython 14, and linking CPython's own tables would have gone round
the guard that stops a newer client's job at a character that was added since.

## What it gains

Processor ns a record for the whole cluster, from `bench/compare_wide.py --parts alone`: 4 million records, 4 cores. The machine's load average was
40 to 60, and equal runs differ by up to a quarter, so only large differences mean anything. "Before" is one run just before this work, and "now" is two runs,
which also have other changes of the same hours. Each other column is one run with that switch off.

| job | before | now | `loose_text` | `remembered_text` | `once_for_each_entry` | `intern_ahead` |
|---|--:|--:|--:|--:|--:|--:|
| memo_keyword_hits | 155 | 30, 32 | 71 | 32 | 30 | 33 |
| personal_data_in_memos | 227 | 54, 54 | 87 | 55 | 62 | 56 |
| watchlist_terms_in_descriptors | 181 | 28, 29 | 37 | 38 | 26 | 29 |
| common_memo_words | 210 | 28, 32 | 47 | 35 | 27 | 28 |
| top_trading_names | 93 | 20, 22 | 20 | 21 | 21 | 20 |
| volume_by_processor | 58 | 25, 31 | 22 | 30 | 28 | 30 |
| scam_wording_alerts | 41 | 19, 21 | 24 | 20 | 21 | 22 |
| invoices_paid_by_several | 640 | 99, 109 | 150 | 115 | 104 | 124 |
| top_merchants | 86 | 59, 62 | 54 | 58 | 62 | 72 |

`once_for_each_entry` gains nothing that shows on these jobs, because descriptors and memos hardly repeat within a block. It replaced a table
for each single operation, and pays on columns that do repeat. In `native_bench`, with some other changes in between, bucketing cards by their MD5 went from 530-720 to 170 ns, by CRC-32
from 44-54 to 17, and a helper with a pattern on the country from 7-10 to 3. `only_piece` was not timed by itself.

## Wrong guesses

- **A memo that pauses by its hit rate.** It needed a counter on the hit path, and that store kept the vector loops from reading the memo. Admitting a key on
  its second miss needs none. With the tally loop following it, counting by `f"{year}-{month:02d}"` went from 13 to 9 ns.
- **Larger memos.** At 32,768 entries they kept enough atoms alive that interning missed the cache twice a call, and was 42% of a keyword search. They stop at 8,192.
- **"At most 512 entries" as the sign of a dictionary that repeats.** A column that is mostly None has few entries, each used once. It now goes by rows for each entry.
- **Sixteen bytes at a time.** Text of 10 to 40 bytes made each loop's exit hard to predict. With one window of 64, and no copy of the field, `"X" in descriptor` went from 37 to 19 ns.
- **An arena that is emptied only between records.** A record that made 200 equal strs of 1 MiB used to hold one, and now held all: two tests of memory limits failed.
  An operation whose result is interned now gives its scratch back, and long results are always interned.

## The heap

With much live state, marking waited for the cache at each object. It now works through a queue with prefetching, sweeping and reuse prefetch too, and a heap may
grow by twice what is live, up to 16 MiB more than before. On four jobs with large state, marking fell from 3.5% to 1.9% of all processor time and making lists
and dicts from 3.9% to about 1%, while interning rose from 4.7% to 6.2%. A third of that was the bytes of boxes, interned only to be opened. Those are now loose too, which brought it to 5.5%.

## Left

- The items of `split` and `findall` are interned, at roughly 10 to 25 ns each, unless one piece is picked at once.
- An expression is remembered for one block's dictionary. Across blocks only single operations are.
- A wide column's text is checked and decompressed for every block that is scanned, even if no row passes the filter.
