# hang-1980: A Kafka client that failed to start freed blocks twice

**Found by** two independent testers (models).

**How it showed.** With a stream's CA file missing, node after node crashed within a second of its start.

**Cause.** A failing `rd_kafka_new` leaves the settings to the caller, but has freed their interceptors, which we use to watch traffic. Destroying the settings freed them again.

**Options.** Never destroying them leaks some kilobytes, passwords among them, at each retry of a reader that tries for ever. Interceptors cannot be added once the client runs. Loading the files with OpenSSL first would cover only TLS.

**Fix.** A client without interceptors and without brokers is started first, and meets any such failure. Only if the real one then fails, as when the file goes in between, are its settings leaked. A start takes some milliseconds more.

The calls that pass ownership to or from curl, cjose, OpenSSL, PCRE2, libseccomp, libcsv, zlib and zstd were listed and read. None frees an argument when it fails.

**Test.** `KafkaConsumer.AStartThatFailsFreesEachBlockOnce`, which also runs under the sanitizers. Without the fix it crashes.
