# Three refusals of import gave advice that failed

State: fixed

**Found by** a model that tested the fixes of import.

**How it showed.** No flag loaded a declared `GMT+1`. The advice for `15-00-00` stored local times as UTC. With a mapping, a folder's refusal advised a flag that mappings exclude.

**Cause.** `MST` did not count as mending an offset, zeros after the hour passed for one, and the message knew nothing of mappings.

**Fix.** `MST` mends `GMT+1`, and is advised. `15-00-00` and `15-04-05-000` are times of day, an offset may come twice, and no message advises making a layout's digits the zone. With a mapping, the advice is `skip_tag_check`.

**Tests.** `TestTheAdviceOnALayoutWorks` and `TestAMappingCanSayThatAFolderIsNoLabel`, seen to fail.
