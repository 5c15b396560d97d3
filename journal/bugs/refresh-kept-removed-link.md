# A refresh kept the record of a link that it had removed

**Found by** an independent test by a model, in the [fix that records link targets](linked-directory-hid-missing-disk.md).

**Symptom.** A refresh replaced a standby's link `base/5` with a directory. The operator created a new link at the next stop, and the start was refused.

**Cause.** The start saved the link targets that it had read before the refresh.

**Fix.** The start reads and saves the record again after a refresh. A disk that was mounted during the refresh fails that start, and the next one repeats the refresh.

**Test.** The scenario `refresh-keeps-record-of-removed-link`.

**Cost.** A second scan of the directories after a refresh.
