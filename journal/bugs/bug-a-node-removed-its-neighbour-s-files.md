# A machine's first node removed files that its other nodes were writing

`test_a_lone_node_s_folder_stays_one_node_until_more_are_asked_for` failed once in seven runs on a busy machine: the second node served, but had no `cluster-id`.
It looked like a test that had not waited. But a node writes that file before it starts, and the file was still missing after the node had stopped.

A file is replaced by writing `NAME.partial~` and renaming it. A node that starts removes such leftovers from its whole folder. Under `chunkwise machine`, the other nodes' folders are inside the first's.
So whenever the first node started, or was restarted by the supervisor, it could remove a file that a running neighbour was about to rename, and that write failed as if the disk had. No finished file was touched.

| option | |
|---|---|
| move the other nodes' folders out of the first's | `--dir` would no longer hold all of a machine's data, or a lone node's folder would have to move |
| pass over folders that are locked | trying a lock can make a neighbour that is just starting fail to get it |
| **pass over the subfolders named `node...`** | chosen. The supervisor and the sweep share the prefix, and each node still clears its own folder |

No other listing starts at a folder's top. **Test:** `test_the_first_node_clears_away_only_its_own_unfinished_files`, which fails without the fix.
