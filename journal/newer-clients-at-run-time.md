# Newer clients: differences that only the data brings out

The [checks at packing](newer-clients.md) read a job's text. A NaN from arithmetic, a year from a table, or a name that is put together got past them,
and the job had 3.11's answer without a word. Each round now carries a description of the client (`ClientPython`), and `follow_client` changes the
library to suit, in the driver and in workers. For a client like the cluster nothing is changed, so it pays nothing. Native code needed no change: it
already left to Python every unordered comparison in a sort, every early year and every unknown directive.

## Sorting is matched

3.13 finds descending runs in another way. Two ways to refuse were thought through, and neither was built:

- Look for a NaN among the keys. That misses sets, `cmp_to_key` and a class's own `__lt__`, and refuses a NaN in a field that is never compared.
- Check afterwards that neighbours are ordered. For a class with only `__lt__`, a tie and a NaN look the same, and the check's own comparisons show.

So `versioned_sort.cpp` makes 3.13's very comparisons. A test compares orders and counts of comparisons on 144 lists with runs, ties and NaNs.
Keys that are plainly in a total order go to the cluster's own sort, since all stable sorts agree on them. Five sorts of 500,000 items in the driver,
in seconds of the whole job, three runs on a busy machine:

| keys | 3.11 client | 3.13 client |
|---|---|---|
| floats | 0.89 to 1.08 | 0.90 to 1.19 |
| floats, through `key=abs` | 1.38 to 2.27 | 1.37 to 1.94 |
| dates, through the new sort | 2.17 to 3.71 | 3.20 to 4.51 |

After the last row, dates, naive and UTC times, and Decimals were added to the plain keys. Other objects, such as dataclasses, take the new sort.

## The rest is refused when it occurs

`%Y` cannot be matched from a version number: whether it is padded depends on the patch release and on how Python was built. Of those tried, 3.14.8 pads,
and 3.13.16 does not. A piece that meets such a case leaves its record to the driver, which names the line.

A name for `getattr` is taken to be computed if it is not interned, as the names in a job's text are. Computed code is refused at packing, since only the
client has the list of what agrees. `computed.py` follows text from parameters and globals through variables, without telling scopes apart.

## Patch releases

A version says little: the cluster's 3.11.2 has Debian's security fixes, which 3.11.7 from elsewhere lacks. So both sides answer the same questions.
Refusing `is_private` at packing would have refused every fraud job that uses it from such a client, so only the moved ranges are refused, as they are met.
The list of questions is written by hand, and finds no difference that it does not name.

Two first attempts made whole jobs sequential, because the guards took them for the job's own doing: `eval` of a question, and `setattr` on a module.
The questions are now plain expressions, and hooks are stored in the dicts. A test asks that such a job be parallel.
