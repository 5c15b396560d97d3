# A move copied a corrupt page, and then deleted the good copies

**Found by** an independent test by a model. One bit flipped on the leader's disk, and the operator drained both followers. All
three new replicas had the bad page, and `cluster status` reported health throughout.

**Cause.** A snapshot sent zeros for a bad image. The receiver asked only the new placement for a repair, not the leaving
voters. It remembered 4,096 bad images and left the others to the daily scrub, and the status did not count them.

**Fix.** The sender fetches each bad image from its responsive voters, and fails the transfer if one of them does not answer.
Zeros are sent only for an image that is damaged everywhere.
The first version also sent them after failed reads, and a second independent test lost pages to 10 s of EIO on three draining nodes; such a transfer now fails.
Repair asks the voters too, and takes a random sample in each round, so that
unrepairable images starve no others. An overflow of the queue starts a scrub at once. `cluster status` fails while an image awaits repair.

Refusing to promote a replica with bad images was rejected: one page that is corrupt everywhere would block the replacement of dead nodes forever.

**Tests.** `a_snapshot_takes_the_leaders_corrupt_images_from_another_voter`,
`snapshot_fails_while_the_only_copy_of_an_image_may_be_intact`,
`bad_images_beyond_the_repair_queue_are_counted_and_found_again`, `status_fails_until_a_bad_page_image_is_readable_again`.

**Cost.** One request per voter for each batch of 128 images that has a bad one, and a field in `NodeStatus`. An image that no replica can supply, with a
permanently unreadable copy, blocks snapshots until its page is overwritten or dropped. The queue is still
in memory: after a restart, a bad image is reported again by the next read or scrub.
