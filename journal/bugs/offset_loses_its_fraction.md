# An offset with a decimal comma loses its fraction

State: fixed

**Found by** a model, in release 0.6.1.

**How it showed.** Under `Clock: UTC +5,5 hrs`, every point was 30 minutes late, with exit 0.

**Cause.** The offset ended at the comma, and the rest of a title was ignored.

**Fix.** A remark gives a zone only if [the grammar](../import-asks.md#zones) accounts for all of it. That has half hours before a unit.

**Tests.** `TestAnOffsetKeepsItsFraction` and `TestAStatedZoneWithAnyOtherWordIsAskedAbout`.
