package state

import "github.com/shardline/shardline/internal/format/manifest"

//go:generate go tool msgp -file tabulate.go -o tabulate_gen.go -io=false -tests=false -unexported
//msgp:vartuple LoggedTable

// LoggedTable is a file's runs as the replicas will keep them, with the part of its outline that takes a walk through those.
type LoggedTable struct {
	Runs            runTable
	Last, Points    int64
	Longest, Series uint32
}

// Tabulate takes the runs out of the files of a Seal or a Compact, and returns its Tables, which need cluster.Version8. Each
// replica would otherwise make them while it applies the entry. They also take fewer bytes.
func (s *State) Tabulate(files []manifest.Built) (tables []LoggedTable) {
	s.mu.RLock()
	table := s.tableMaker()
	s.mu.RUnlock()
	for i := range files {
		runs := table(files[i].Runs)
		o := runs.outline()
		tables, files[i].Runs = append(tables, LoggedTable{runs, o.last, o.points, o.longest, o.series}), nil
	}
	return tables
}

// tableMaker returns a function that needs no lock.
func (s *State) tableMaker() func([]manifest.RunInfo) runTable {
	if s.NestedTables {
		return s.index.listed().smallestTable
	}
	return newRunTable
}

// addTabulated is addFiles for an entry that may have been tabulated.
func (s *State) addTabulated(files []manifest.Built, tables []LoggedTable, life Lifetime) {
	if len(tables) == 0 {
		s.addFiles(files, life)
	}
	for i, t := range tables {
		last, from, to := t.Runs.stretch(len(t.Runs.Series) - 1)
		s.addOutlined(files[i].Ref, files[i].Window, t.Runs, life, outline{
			first: t.Runs.First, last: t.Last, leastLast: t.Runs.LeastLast, points: t.Points,
			longest: t.Longest, series: t.Series, firstSeries: t.Runs.Series[0], lastSeries: last + to - from - 1,
		})
	}
}
