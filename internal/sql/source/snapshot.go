// Package source gives SQL the cluster's tables and table functions, at one snapshot and within one token's scope.
package source

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/query/plan"
	"github.com/shardline/shardline/internal/sql/tree"
	"github.com/shardline/shardline/internal/sql/value"
)

// Schema is the one that has the tables.
const Schema = "public"

// Config says what a statement reads.
type Config struct {
	Client   *client.Client
	Database string // as a write names it: DB or DB/RP
	// Found, if set, is shared by a connection's statements. It notes that the database has existed, so that no other stands in for it.
	Found  *atomic.Bool
	Memory Memory
	// PageBytes is the most that a scan holds while it joins fields into rows. The default is 16 MiB.
	PageBytes int
	// Patience is how long an export stays open while nobody reads its rows. The default is half a second.
	Patience time.Duration
}

// Snapshot is what one statement reads. It is a tree.Catalog, for one goroutine at a time.
// It asks the cluster nothing until a table is wanted, and then keeps that answer's snapshot until Close.
type Snapshot struct {
	Config
	token     string
	databases []string    // once they have been wanted
	spellings plan.Filter // of the chosen database
	tables    map[string]*Table
	held      value.Account // for the tables
	release   func()
}

// Open returns a Snapshot that is still to be taken.
func Open(cfg Config) *Snapshot {
	cfg.PageBytes, cfg.Found = cmp.Or(cfg.PageBytes, 16<<20), cmp.Or(cfg.Found, new(atomic.Bool))
	cfg.Patience = cmp.Or(cfg.Patience, time.Second/2)
	return &Snapshot{Config: cfg, held: value.Account{Of: cfg.Memory}, release: func() {}}
}

// Close lets the cluster forget the snapshot.
func (s *Snapshot) Close() {
	s.release()
	s.held.Close()
}

// Take fixes the snapshot, unless that has been done.
func (s *Snapshot) Take(ctx context.Context) error {
	if s.tables != nil {
		return nil
	}
	chosen, measurements, err := s.choose(ctx)
	if err == nil {
		err = s.held.Take(schemaBytes(measurements))
	}
	if err != nil {
		return err
	}
	s.tables = s.newTables(measurements)
	if len(s.spellings) == 0 { // there are no points, but a value may still hold
		name, policy, _ := strings.Cut(chosen, "/")
		s.spellings = inDatabase(client.Measurement{Database: name, Policy: policy})
		if name == plan.Unnamed {
			s.spellings = append(s.spellings, inDatabase(client.Measurement{Policy: policy})...)
		}
	}
	keeping, release := context.WithCancel(context.WithoutCancel(ctx))
	s.release = release
	go s.Client.KeepSnapshot(keeping, s.token)
	return nil
}

// CheckToken asks the cluster nothing unless the snapshot has been taken.
func (s *Snapshot) CheckToken(ctx context.Context) error {
	if s.tables == nil {
		return nil
	}
	return s.Client.CheckToken(ctx)
}

func (s *Snapshot) newTables(all []client.Measurement) map[string]*Table {
	byName := map[string][]client.Measurement{}
	for _, m := range all {
		name := cmp.Or(m.Name, plan.Unnamed)
		byName[name] = append(byName[name], m)
		spelling := inDatabase(m)[0]
		if !slices.ContainsFunc(s.spellings, func(other []string) bool { return slices.Equal(other, spelling) }) {
			s.spellings = append(s.spellings, spelling)
		}
	}
	names, tables := slices.Sorted(maps.Keys(byName)), map[string]*Table{}
	for i, name := range identifiers(names) {
		tables[name] = newTable(s, byName[names[i]])
	}
	return tables
}

// Tables returns their names, sorted.
func (s *Snapshot) Tables(ctx context.Context) ([]string, error) {
	err := s.Take(ctx)
	return slices.Sorted(maps.Keys(s.tables)), err
}

// Table returns a *Table, or nil.
func (s *Snapshot) Table(ctx context.Context, schema, name string) (tree.Table, error) {
	if schema != "" && schema != Schema {
		return nil, nil
	}
	if err := s.Take(ctx); err != nil || s.tables[name] == nil {
		return nil, err
	}
	return s.tables[name], nil
}

// scope has what all requests of a statement share.
func (s *Snapshot) scope(start, end int64) client.Scope {
	return client.Scope{Snapshot: s.token, Start: client.Nanos(start), End: client.Nanos(end), Timeout: chart.MaxTimeout, PageBytes: s.Memory.PageBytes()}
}
