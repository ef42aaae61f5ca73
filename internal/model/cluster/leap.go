package cluster

// Leapt reports whether an override lies between two terms of a group, or two of its log indexes that are close in time.
func Leapt(before, after uint64) bool { return after >= before+OverrideLeap/2 }
