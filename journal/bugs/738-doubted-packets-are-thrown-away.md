# 738: 10 s of true packets were thrown away after a jump on a long path

**Cause.** Since [602](602-true-stream-over-a-long-path.md) a stream that is over 1 s behind UTC is believed after a jump once it has lasted 10 s, but the packets that proved it were not kept.

**Fix.** They are kept, up to `--hold`, and logged if the stream is believed.

**Test.** `radio/tests/system/packets/true_stream_loses_nothing_over_a_longer_path.py`.

**Cost.** That much more memory, meanwhile.

**Found by** an independent tester of the clients and connectors.
