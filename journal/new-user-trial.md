# A new user's trial

A model, not a person, used the product from the README and `docs/` alone, on local clusters.

It loaded 30,000 payments as a European spreadsheet saves them, and every field matched its source. A scoring, a
histogram, a walk and a sum matched plain Python, also after a node was replaced and after a restore into a cluster of
another size. Rights, revoking, the web page, the wheel and the tarball worked. The .deb was only unpacked and run.

| tripped over | change |
|---|---|
| An empty token, as from an empty file, fell back to the folder's, and so acted as `admin` | refused, by the program and the client |
| `connect(folder, token=open(...).read())` raised `ValueError` on the newline, and showed the token | it is stripped |
| No command stopped a drained local node. `restart` then failed, and `down` and `up` brought it back | `down --node`; `restart` passes over it |
| `db.load(..., dry_run=True)` raised `TypeError` | the error names the command that does it |
| `--type` with a wrong column did not say what the columns had been renamed to | it lists them |
| `--param account=10000275` is a number, so it matched no account and gave 0, while `00000275` is text | documented |
| A dead node stays listed until it is drained; `node2/` need not be node 2 of `status` | documented |

Left as they are:

- The parameter above still gives no warning. Nothing says which column a parameter will be compared with.
- Fields written as `="0012"` stop a load with "a stray quote".
- There is no `token list`; `user list` shows the ids.
