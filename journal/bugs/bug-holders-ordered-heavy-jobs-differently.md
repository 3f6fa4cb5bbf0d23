# Holders took a burst of heavy jobs in different orders

Found by running the simulated job tests on other seeds: `Scheduling.HeavyJobsFinishOneAfterAnotherAndLightOnesPassThem` failed for 2 of 77. Each holder worked out when a job began from when its
order arrived, so jobs that began together were ordered by the network's jitter. A job ends with its last holder, and the first of 30 took 3 to 5 times as long as one alone.

Orders now carry the time by the clock of the driver's node, and jobs of one node keep that order everywhere. The first takes 1.8 to 2.1 times as long, as two run at once. The same test checks it.
