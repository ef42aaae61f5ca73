# Bugs

Each file says who found a bug, how it showed, its cause, the fix and its test. The testers were models that had not written the code, and are named by their parts.
K1 to K39 number the faults that the project's own records showed in release 0.4.0.

A file's `State:` line is `open`, `partly fixed`, `fixed`, or `assumption` for one that no system can fix. Its `Covers:` line names other finds with the same cause.
The README's [known issues](../../README.md#known-issues) link each open one. There is no other index, so no two fixes edit the same lines.

```sh
grep -lx 'State: assumption' journal/bugs/*.md   # by state
grep -l NAME journal/bugs/*.md                   # by the name of a find
```
