# An inverter's idle zeros were taken for a device

State: fixed
Covers: idle_zeros_taken_for_devices

**Found by** a model that tried release 0.5.0 as a user.

**How it showed.** A week with one missing row was refused, and the advised `--tag-column` made 273 series.

**Cause.** The 0 of the night came at an even pace, which counted as a name with a clock of its own.

**Fix.** Rounds count only for words and whole numbers, and only where the value changes. A message about numbers also offers `--value-column`.

**Test.** `TestAnIdleMachineIsNoDevice`.

**Cost.** Devices that are numbered with fractions, such as heights, show only if their rows share times or come in blocks.
