# 1210: Packets that had come by both of two paths were flagged

**Found by** a review of the clients.

**Cause.** After an outage of the faster path the stream follows the slower, and the faster one's packets look like strays: they come long before their neighbours. The slow copy was dropped as a repeat, and then the fast one as a stray.

**Fix.** A second copy is evidence. It clears the packet that it repeats, and shows how soon true packets can come; one that came as soon is no stray. Until there is such evidence, strays up to a second ahead are kept as spares. They never compete with a timely packet, and fill a gap only once a neighbour has proved true.

To renew the first copy's arrival would have passed the script, but still lost whatever only the faster path brought. To judge each sender by itself fails where both paths have one address.

**Cost.** Memory for up to a second of strays, which are counted as `early` that much later.

**Test.** `Packets.WhatCameInTimeByTheFasterOfTwoPathsIsKeptWhateverTheSlowerLoses`.
