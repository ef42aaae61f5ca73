# The page's States hid the text of a field that had ever had a number

State: fixed

**Found by** a tester of the clients, in Chromium.

**How it showed.** A device sent `mode=3` once, and 300 days later `"RUN"`, `"FAULT"` and `"RUN"`. States drew only "3", with no warning.

**Cause.** The page asked for states with no `type`, which means a field's numbers if it has any. The warning about text that is left out knew timelines only by selector, so that of the numbers passed for that of the text.

**Fix.** Both requests for timelines ask for `all`, as `shardline states` does. A timeline knows its kind, and its title says which if both are shown. Only one of text ends the warning. The page's other request for states is about a formula, which has one kind.

**Tests.** "a field with numbers and text has a timeline of each" in `misleading.test.ts`, seen to fail. It covers spans and windows.

**Since then** each kind ends the other, and [they share one timeline](page_states_refuse_fleet_of_both_kinds.md).
