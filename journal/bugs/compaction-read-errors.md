# Compaction replaced unreadable pages by zeros

**Found by** an independent test by a model. A few seconds of EIO during a compaction destroyed a relation on all three
replicas, which compact the same file at the same time.

**Cause.** Compaction shared the snapshot's rule that a bad image is copied as zeros under its hash, and then deleted the file
with the good bytes.

**Fix.** Compaction copies only verified images, and keeps the file of any other until it is readable, repaired or garbage. It
does not distinguish a failed read from a hash mismatch: both can be transient, and one rule is simpler. The repair thread reads
a reported image again, so a transient error leaves no lasting report, also without peers.

**Test.** `compaction_keeps_the_file_of_unreadable_images_until_it_can_copy_them`.

**Cost.** An image that is bad on every replica keeps one image file until its page is overwritten or dropped.
