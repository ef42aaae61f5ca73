# Nodes stayed unready long after their lost manifests had been written again

State: fixed

**Found by** the model that tested shelved slices on real processes.

**How it showed.** Five nodes were stopped, and all their manifests removed. Every answer was right once they had started, but `/ready` failed for 67 s. With more manifests it would have taken 16 s for each eight of a group.

**Cause.** A manifest that had been replaced stayed in the group's list until the floor next rose, so its holders went on trying to fetch it. And the leader looked for lost ones only every 16 s, even with more left.

**Fix.** The `Shelve` that replaces a manifest drops it, since no snapshot needs it. After a job the leader looks again within a second. `TestANodeIsSoonReadyAfterLosingItsManifests` failed without that.
