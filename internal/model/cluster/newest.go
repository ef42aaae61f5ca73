//go:build !previous

package cluster

// NewestVersion is the newest cluster version that this build knows.
const NewestVersion Version = latestVersion
