//go:build previous

package cluster

// NewestVersion is one behind in a build with the tag previous, which stands for the last release in tests of upgrades.
const NewestVersion Version = latestVersion - 1
