# Four tests that had been loosened

**Found by** reading the project's history.

| test | what had happened | now |
|---|---|---|
| `vector_loop_test.cpp` caps a price at 99 | Without the cap, seed 238 rounds 1.5E+20 to an int. Native code rightly gives that record up, which the test forbids. The cap also kept huge floats out of sums | `HugePricesAsFloats` sums them |
| `test_entries.py` lost a `sorted` | With it the answer is right and the sets become sizes, but the sort opens boxes | Both spellings are tested, and only the sort may open boxes |
| a case of `carried.txt` became `sequential` | Its plan changed in 787ddaf, and the recorded plan and answer are still compared exactly | Unchanged |
| no receipt counted `intake` chunks | The check went when cells got two relays | `IntakeChunksCompleteReplicasWhoseRelaysHaveStopped` |

A receipt counts such a chunk only if it comes while the read waits. So the last test pauses the range's holders during the write, and wants the count for each of 16 seeds.
