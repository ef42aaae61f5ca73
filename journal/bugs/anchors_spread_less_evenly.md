# With two anchors, copies spread less evenly

State: open

**Found by** two tests of placement, after [the fix to stripes](stripes_part_a_devices_fields.md). A second reader, a model, refused to let their bounds be eased.

**How it shows.** A node of 96 is lost in a placed cluster with 13 weeks of data. Its slices are rebuilt on 18 nodes, where one anchor gave 26, and release 0.7.0 gives 20. And with 24 nodes in four failure domains, one disk has 1.11 times the mean, which is below the point at which disks are evened out.

**Cause.** All that an anchor has of a span must go to one node, or the span would lose an anchor. With four domains, a third copy fits only some nodes of the next cell.

**Tried.** Letting the groups of a cell give different domains the third copies raised the 18 to 24. But two domains then had 1.11 times the mean as well.

**Tests.** One case each of `TestADeadNodesCopiesGoAllOverTheCluster` and `TestTwoSpansOfAGroupLieOnThreeCells` is expected to fail.
