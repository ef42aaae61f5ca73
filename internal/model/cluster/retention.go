package cluster

// RetentionRule keeps the series that Selector matches for KeepNanos; zero is forever.
// An empty Selector matches all. Package retention says which rule a series has.
type RetentionRule struct {
	Selector  string
	KeepNanos int64
}

// Raise sets the cluster's version, in a topology that is not yet published. Its rules go on keeping what they did.
func (t *Topology) Raise(v Version) {
	if !t.Has(Version6) && v >= Version6 {
		t.dropStaleFields()
	}
	if !t.Has(Version7) && v >= Version7 { // these were made for windows that lie apart from their spans
		t.SharedBefore, t.Exceptions = nil, nil
		if t.Cells != nil {
			t.Cells.Away = nil
		}
	}
	if !t.Has(Version8) && v >= Version8 {
		t.RaisedFrom = t.InUse()
	}
	t.FormerRetention, t.ClusterVersion = t.FormerReading(), v
}

// FormerReading returns the earlier version at which the rules were set, if they may have kept more then.
// A topology that was never published and names no version only holds some rules, which no earlier release has read.
func (t *Topology) FormerReading() Version {
	if (t.Version != 0 || t.ClusterVersion != 0) && !t.Has(Version4) && len(t.Retention) > 0 {
		return t.InUse()
	}
	return t.FormerRetention
}
