# Short filters, gates and searches

**Problem.** The aim is 12 ns of processor time a record. Workers alone took 8, 28 and 34 ns in the everyday mixes of `batch5`, `batch4` and `batch3`, and compiled code was their largest part.
Timing each call of a kernel showed that in light jobs this was nearly all the filter: 1 to 7 ns a row, often to pass one row in a hundred.

**Method.** One node on four threads of an AMD EPYC VM with AVX-512, with a load of 55 to 95 on 32; 4 million payments, one user, no writes. Each job ran alone, once to compile and then with three draws,
under `perf record`. A mix is the weighted mean, and was not itself run. All four answers of each job were compared with the earlier build's. Figures are ns for each record of the table. One run differs from the next by up to a fifth.

| workers, everyday / incident | before, two runs | after, one run | the whole cluster, after |
|---|--:|--:|--:|
| `batch5` | 8.0-8.1 / 7.6 | 6.1 / 5.7 | 10.5 / 9.8 |
| `batch4` | 25-28 / 27-30 | 21 / 22 | 27 / 28 |
| `batch3` | 34-35 / 29 | 27 / 23 | 34 / 30 |

The later build also has other work on folding and rounds, and ran at a load of 50. **Only `batch5` meets the aim.**

With 300 users and 10 clients on those four threads, `batch5`'s everyday mix ran at 65-68 jobs a second beside DuckDB's 60-66, so **twice its rate is missed**. At this size a job's fixed costs are about half of all time.
The fixed mix's pieces, in three runs in turn on 2 million records, took about a tenth less in its three histograms, and otherwise moved by no more than their runs differ.

## Filters

A filter's own time, one run each. These changes went in together, so the last column says which one a job's listing shows.

| job | before | after | by |
|---|--:|--:|---|
| `review_queue` | 7.1 | 0.7 | the gate |
| `wallboard` | 4.8 | 0.7 | guards on `now - width` made once, and short masks |
| `try_rule` | 3.7-4.0 | 1.6 | short masks, exact codes |
| `counterparty_sheet` | 3.5 | 1.3 | the same |
| `search_statement_text` | 3.2 | 0.2 | the gate |
| `watchlist_exposure` | 2.9 | 1.0 | the gate, which the cuckoo table allows |
| `shares_a_device_with`, with its body | 7.1 | 1.0 | text sets |

Part of each gain moves to the checksums, as a short loop no longer prefetches the next block.

- **Masks.** Following the body's paths left about four operations on masks for each test, and LLVM does not reduce them. Each mask is now a binary decision diagram of the tests, written again by splitting off
  factors and terms, and kept only if it is shorter. Wider vectors, and doing the logic afterwards on 512 rows at once, were only reasoned about: neither removes a test, or gives a gate.
- **Codes.** Comparing a text took three instructions, of which two were for dictionaries that repeat it. The machine now rewrites the codes of such a batch instead.
- **The gate** is the same diagram with its dear tests quantified away, so it does not matter in which order the job has them, and a row on which a dear test might raise still passes.
- **The search** also drops every test of a time, a float or a Decimal. For a rare merchant, pieces took 3.9-4.7 ns against 5.9-6.8 without it, and for a rare counterparty 2.1 against 2.7-3.4. A busy merchant took 4.8-5.0 either way.
  Its first version gained nothing, and every test passed: it had failed to tell which column a test reads, and was the whole filter again. A test now asks which columns stay unread.
- **Constant sets of ints** had a slow path for keys that shared a slot, so every row might have had an effect, and no gate could drop one. A cuckoo table has none. A bitmap would need one read and not two, but code is compiled
  before the keys' span is known.
- **Constant sets of strs** interned every entry of every dictionary, one by one in the body. A bitmap of hashes of the last eight bytes now rules nearly all out.
- **`groupby` over the leading key** had no filter, since its label is carried. With one (`label_is_key`), `cloned_card_corridors` took 20-22 against 20-27, and `new_payee_sprees` 23-30 against 24-34, over four runs. That is barely beyond the noise.

Both kinds of set are found by their container's address. A container that the prologue made afresh could have been freed and its address reused, so they are now pinned. That was found by reading; no job is known to have met it.

## Bodies

| change | job | before | after |
|---|---|--:|--:|
| a pattern's clue is looked for first | `grep_memos`, `sites_linked_in_memos` (compiled code, with the gate) | 9.5, 13.0 | 3.2, 6.2 |
| a later row's groups are prefetched | `merchant_reserve_candidates` (body) | 9.2-11.0 | 5.8 |
| tuple keys are probed inline | `pin_lockout_preview`, `typical_monthly_spend` (bodies) | 23, 100 | 12, 69 |
| dicts are walked inline (two runs, by its switch) | `typical_monthly_spend`, `atm_allowance_overruns` (workers) | 103-110, 9.8-10.4 | 90-92, 6.3-6.9 |
| the tally loop does not doubt by bounds what it computes anyway | `challenger_log_loss` (kernels) | 16-19 | 11.6 |

The prefetch gained little in `merchant_underwriting_features` (166 to 150) and nothing in `growth_accounting`, where most calls open a group.

## Memory

Checksums, which is to say the first read of each byte, are now the largest cost of a light job. A stand-alone model on the table's files read 9.8-10.7 GB/s.

| option | GB/s |
|---|--:|
| XXH3's own prefetch 1 to 8 kB ahead | 8.6-10.5, beside 10.9-12.4 in those runs |
| **first asking for two lines of each page of the block** | 11.7-12.5 |
| sixteen lines | 9.7-10.9 |
| two lines of each page of the next block | 11.9-12.7 |

**A wrong guess:** that the filters were slow because their prefetches stalled. Without those, the time only moved to the checksums. After these changes, leaving them out was about 5% better on 20 wide jobs and up to
a quarter worse on `spend_by_category`, so they stay.

## What is left

- A late column is checked whole if one row of its block is needed. Finer checksums are a new format.
- The heavy jobs of `batch3` and `batch4` spend their time on opening groups, interning and moving rows. Sinks with the same keys each have their own index and column of keys.
- A sum whose addends are ints and floats is listed call by call, and `previous = t` on every row rules out a filter.
- libm is most of a job that scores every record, and its bits must stay.
