# 1233: Two streams of one host were logged as a mixture

**Found by** a review of the clients.

**Symptom.** Both polarisations were sent as thread 0, from one host to one address. The feed had whichever packet of each pair came first, unflagged.

**Cause.** Samples were compared only between different senders, stations or addresses, and only by their first 256 bytes. A recording's frames were compared only while both were waiting for a gap.

**Fix.** One class, `Rivalry`, compares every payload with the last for its stamp, for packets and recordings alike. A rival takes back the one that came first: a recording's last 64 frames are held for that, for 0.4 s at most, and a receiver's rounds for one more turn of 4 ms.
While contradictions go on, live packets are left out, and a capture or a recording is refused.

To count every contradiction alike would refuse a capture for four wrong stamps in a row, and would drop the true packets after a false jump. So it takes 28 from one sender, and a stamp that was far ahead and not believed does not count.

**The stream that leads** was still logged alone until 28 of its rival's packets had come. So a live receiver's first packets now wait for 0.5 s or 2,048 packets, and are dropped if two streams show meanwhile: `Packets.NorIsTheOneThatLeadsWhenTheReceiverStarts`.

**Cost.** A checksum of each packet, 1 MB for each receiver, and 4 ms before a live round is sent.

**Test.** `Packets.OfTwoStreamsFromOneSenderNeitherIsTakenHoweverTheyTakeTurns` and the two beside it, and `Vdif.OfTwoFramesWithOneStampAndOtherSamplesNotEvenTheFirstIsTaken`.
