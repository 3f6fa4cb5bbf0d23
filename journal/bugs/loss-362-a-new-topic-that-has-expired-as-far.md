# loss-362: A new topic that has expired as far as the old one

**Open.** It is what is left of loss-216.

To librdkafka 2.0.2, such a topic answers exactly as an emptied partition does that got a record while the nodes were down. That is ordinary, and `test_an_expiry_that_a_reader_saw_is_remembered` has it go on. So the stream cannot stop there.

A topic's id would tell. librdkafka gives it from 2.3.0 on, through `rd_kafka_DescribeTopics`, by its release notes. The header of Debian 12's 2.0.2 has neither topic ids nor leader epochs.
A request of our own would need its own TLS and SASL. So the fix needs a newer librdkafka, and none was built.

**Test.** `test_a_new_topic_that_has_expired_as_far_as_the_old_one_is_noticed`, which is expected to fail.
