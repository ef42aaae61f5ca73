# Boards on the page

The page's only state was its URL, so a board could be kept only as a long bookmark, and one for each turbine. The cluster now keeps boards with versions. These choices were made by reasoning: only the chosen one of each was built.

## Where the edits and their version live

| Option | Outcome |
|---|---|
| The URL has only the ID, and edits are in memory | A reload loses them, and Back no longer undoes |
| The URL has the edits, and the version is that last fetched | After a reload, old edits meet a new version, and a save replaces another's work unnoticed |
| The URL has the edits and the version that they began from | Chosen. Each entry of the history carries its own base, so every stale save gets a 409 |

There is no merging: panels have no identity, so a merge would have to guess. A 409 for a board that already equals the draft counts as saved, since that is what a repeat after a lost answer gets.
The cost is that going Back past one's own save and saving again is a conflict with oneself.

## Variables

Filling `"$turbine"` inside quotes, as many dashboards do, would change the meaning of links and of real values that hold a `$`. An unquoted `$turbine` was never valid, and the page writes the whole quoted value itself.
A filter on all panels needs no syntax, but would empty a site's met mast and a comparison of two turbines. So adding a variable rewrites the selectors once, where the user can see and change them.

At first only later variables followed an earlier one. Writing the test showed that a turbine from a flat list would then meet the site chosen before, and match nothing. Now all others follow the one that was set.

## The tree

It asks for label values, a branch at a time, and nothing until it is shown. The cluster does the searching. Rows come 200 at a time, which keeps them reachable by keyboard, unlike a virtual list.

With 40,000 turbines of 10 series each in 400 sites of uneven size, and three nodes and Chromium sharing four cores, three runs took these milliseconds from the action to the rows:

| Action | Runs |
|---|---|
| Show the tree | 276, 234, 216 |
| Unfold a site of 100 | 97, 78, 74 |
| Find one turbine, with the pause of 150 ms after typing | 220, 222, 228 |

## Left to do

- The tree has two levels, and its labels are remembered by the browser, not the board.
- A conflict shows no difference between the versions, and replaced versions are not kept.
- Panels cannot be reordered.

## How it works in 0.7.0

### What a new variable changes

A new variable takes the place of the first value that the panels name, and is added to selectors that name none. Panels that name another value or compare several stay as they are, and so do series without that label. A farm that a turbine is compared with stays whole, in the same panel, in another or as a band, and follows only the site. If you choose a site that lacks the chosen turbine, the page takes that site's first, and a turbine takes its own site.
