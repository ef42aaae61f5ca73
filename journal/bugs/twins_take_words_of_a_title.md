# Repeated headings took the words of a title

State: fixed

**Found by** a model that tested the fixes of import.

**How it showed.** Under the title `Site,North,Height,80`, `Status` became `Height Status`. Over units and flags, `power` became `power kW`. Release 0.6.0 gave the plain names, and all exited with 0.

**Cause.** To keep names through an outage, twins were joined with the next row whatever they held.

**Fix.** That is undone: rows are joined as in 0.6.0. A file whose names an outage may have changed is refused.

**Tests.** `TestACodeAndItsWordShareTheirHeading` and `TestTwinsThatMayBeFlagsOrDevicesAreAskedAbout`, seen to fail.

**Cost.** A file with a device out, or with flags under the headings of their sensors, may need a mapping. [Words in every twin](twin_of_words_renames_lone_column.md) and [a lone pair of codes](code_and_word_of_two_devices.md) were fixed later.

That fix and its tests have since given way to [a rule for names](../import-asks.md#names), which `TestAnOutageRenamesNoColumn` and `TestNamesFollowFromTheRowsOfHeadingsAlone` check.
