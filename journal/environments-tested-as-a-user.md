# Environments, tried by a second reader

About 90 small jobs were written from what [the mechanism](environments.md) takes for granted, and compared bit for bit with the client's own run, or checked for their refusal.
They ran on one node with conda-forge's Python 3.11, NumPy 2.4 and pandas 3.0.

## Faults, each with a test that failed first

| taken for granted | what showed otherwise | fix |
|---|---|---|
| a read-only flag stops every write | `scaler.transform(a, False)` quietly copies such an array, and `np.add(series, x, series)` has no flag | positional arguments may not reach `out`, `copy`, `inplace` or `overwrite_input` |
| only a callback runs other code | `series.agg("pop", item=k)` | the strings must name listed reductions |
| a package's value holds nothing changeable | `for ids in array_of_lists: ids.append(...)` lost every append, as did `pd.Series([seen])` in the loop | such values are neither sent to pieces nor made there |
| only a whole value is strided | a product with a series over `a[::3]` differed in its last bits | no strided array is sent, however deep |
| reading changes nothing | `coo_matrix.max()` adds up duplicates in place | only canonical matrices are sent |
| the list of settings is whole | `special.seterr`, `np.setbufsize`, and display options through `repr` or an index | all are compared and come along |
| only `str` of a frame or series asks for the terminal | `str(index)` and `repr(series)` ran in pieces, though a driver refuses them | a step that looks at the machine goes to the driver |
| a pickle keeps all that matters | one NumPy NaN became two, a read-only view writable, a hard mask soft; Arrow's strings came back with another dtype | kept; the mask is refused |
| `..` undoes the part before it | `site-packages/link/../marker` showed the existence and size of a file outside. Its contents stayed closed | `..` passes only after a real folder. Forbidding it would break `$ORIGIN/../numpy.libs` |
| nobody keeps a cluster under `lib` | jobs could then see the node's files | that environment is not offered |
| the caller's NumPy is in `sys.prefix` | with NumPy on `PYTHONPATH`, 0.3's programs with a NumPy parameter were refused by `chunkwise.local` | it then offers no environment |

**Costs.** A package's call with several arguments, or with a list, pays one or two more Python calls; that was not timed. A changed display option of pandas now makes loops with packages sequential.
Sending the settings to pieces would win that back.

## What held

The clock, unseeded NumPy, SciPy and scikit-learn, reading files and the network were refused. So were models, functions and generators as results. A second user's job found nothing of the first's in
a package or in `np.empty`. Views changed in a loop, `np.errstate`, recorded warnings, Decimal contexts and seeded generators were right. A data folder elsewhere in the prefix stayed closed.

## What remains

- C code passes the guards: `pyarrow.compute.random` draws without a seed, and XGBoost's `save_model` fails with its own error (promise-package-guards).
- `str` of a frame, series or index is refused, as pandas asks for the terminal's size (promise-frame-text). The client's size would have to come along.
- 0.3 promised plain values in results. `sum(t.x > limit ...)` with a NumPy limit is now an equal `np.int64`, which `json.dumps` rejects, and a loop that compares with a `Timestamp` no longer splits.
  The changelog has the upgrade step.
- Some listed results are refused: an index whose step is a `DateOffset` or has holidays, Arrow decimals, `StringDType` arrays, `np.ma.masked`, and `frame.dtypes` with a text column.
- A runner older than its `chunkwise` is not noticed. Jobs failed with "a message ends too early" until it was linked again.

## The changed tests

`UNSPLIT` still compares the answers, but hides that seven jobs lose their parallel plan from 3.12 on, and would not notice a fix. The client tests' cluster must lack an environment to reach the imitation,
but so most of them no longer try what `chunkwise.local` does by default. Pinning `Record.__module__` only keeps the reference's class the same in every version.
