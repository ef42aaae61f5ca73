# The page's States counts a field with numbers and text twice

State: fixed

**Found by** a tester of fixes, a model, in Chromium.

**How it showed.** 150 devices sent `mode="1"` once, and numbers 300 days later. States drew nothing, and said "300 series match, and a panel shows 256".
For one device, whose mode was 1 for 10 minutes of the hour, the key gave 1h 10m. Release 0.6.0 has neither fault.

**Cause.** The fix of [page_states_hide_text](page_states_hide_text.md) gives each kind a timeline, and both count against the limit. The key has one entry for the number 1 and the text "1", and the old text holds for ever.

**Fix.** Each kind now ends the other, so a field of a device has one timeline, which counts once. The key quotes a text that could be taken for a number.

**Tests.** The page's "a fleet that once sent a state as text keeps its timelines" and "the key keeps a number apart from the same text".
