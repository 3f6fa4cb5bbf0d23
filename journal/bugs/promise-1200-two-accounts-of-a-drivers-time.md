# promise-1200: The page and the receipt gave a job different processor times

**Found** by CI. In `test_users_shares_writes_and_memory` the page said 230 ms and the receipt 224.5, which must agree within 1%.

**Cause.** There were two accounts of the driver's time. The receipt had the driver's own figure for the job. The user was charged the greater of that and the node's samples, which it takes every 50 ms.
The samples began before a cold driver had reached its checkpoint and compiled the client's support code. So they were too high whenever that start-up exceeded the work after the last sample.

| option | verdict |
|---|---|
| correct the user's total down to the driver's figure | that figure is the word of a sandboxed process, so a job could lower its bill |
| only the node's reading, taken once more at the end | it races with a driver that tidies up or leaves after its answer |
| **one account, which the driver's word can only raise, and which the receipt prints** | chosen |

**Fix.** Sampling begins when the job is sent to its driver. `Reader::close_driver_account` returns what the user was charged for the job's last start, and that is the receipt's `driver_nanoseconds`. The test is unchanged.

**Cost.** A cold driver's start-up is charged to no user.
