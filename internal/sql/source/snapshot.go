// Package source gives SQL the cluster's tables and table functions, at one snapshot and within one token's scope.
package source

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/query/plan"
	"github.com/shardline/shardline/internal/sql/tree"
	"github.com/shardline/shardline/internal/sql/value"
)

// Schema is the one that has the tables.
const Schema = "public"

// Memory is a budget that scans draw on.
type Memory interface {
	// Take fails if there is too little left.
	Take(bytes int) error
	Give(bytes int)
}

// Config says what a statement reads.
type Config struct {
	Client   *client.Client
	Database string // as a write names it: DB or DB/RP
	// Found, if set, is shared by a connection's statements. It notes that the database has existed, so that no other stands in for it.
	Found  *atomic.Bool
	Memory Memory
	// PageBytes is the most that a scan holds while it joins fields into rows. The default is 16 MiB.
	PageBytes int
}

// Snapshot is what one statement reads. It is a tree.Catalog, for one goroutine at a time.
// It asks the cluster nothing until a table is wanted, and then keeps that answer's snapshot until Close.
type Snapshot struct {
	Config
	token     string
	databases []string
	spellings plan.Filter // of the chosen database
	tables    map[string]*Table
	release   func()
}

// Open returns a Snapshot that is still to be taken.
func Open(cfg Config) *Snapshot {
	cfg.PageBytes, cfg.Found = cmp.Or(cfg.PageBytes, 16<<20), cmp.Or(cfg.Found, new(atomic.Bool))
	return &Snapshot{Config: cfg, release: func() {}}
}

// Close lets the cluster forget the snapshot.
func (s *Snapshot) Close() { s.release() }

// Take fixes the snapshot, unless that has been done.
func (s *Snapshot) Take(ctx context.Context) error {
	if s.tables != nil {
		return nil
	}
	schema, err := s.Client.Schema(ctx, client.Filter{})
	if err != nil {
		return err
	}
	byDatabase := map[string][]client.Measurement{}
	for _, m := range schema.Measurements {
		name := databaseName(m.Database, m.Policy)
		byDatabase[name] = append(byDatabase[name], m)
	}
	s.databases = slices.Sorted(maps.Keys(byDatabase))
	chosen, err := s.choose()
	if err != nil {
		return err
	}
	s.token, s.tables = schema.Snapshot, s.newTables(byDatabase[chosen])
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

// databaseName is the same for all the ways in which one database may be stored or asked for.
func databaseName(name, policy string) string {
	d, err := series.ParseDatabase(cmp.Or(name, plan.Unnamed), policy)
	if err != nil { // no write's parameters could give these labels
		d = series.Database{Name: name, Policy: policy}
	}
	if d.Policy == "" {
		return d.Name
	}
	return d.Name + "/" + d.Policy
}

func (s *Snapshot) choose() (string, error) {
	name, known := databaseName(s.Database, ""), s.databases
	if slices.Contains(known, name) {
		s.Found.Store(true)
	}
	if len(known) == 0 || s.Found.Load() {
		return name, nil
	}
	if len(known) == 1 {
		return known[0], nil
	}
	const shown = 20
	return "", value.Errorf(value.InvalidCatalogName, "database %q does not exist: name one such as %s",
		s.Database, strings.Join(known[:min(len(known), shown)], ", "))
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

func inDatabase(m client.Measurement) plan.Filter {
	return plan.Match(series.DatabaseLabel, "=", m.Database).And(plan.Match(series.PolicyLabel, "=", m.Policy))
}

// Databases returns the names of all that the token can read.
func (s *Snapshot) Databases(ctx context.Context) ([]string, error) {
	err := s.Take(ctx)
	return s.databases, err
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
	return client.Scope{Snapshot: s.token, Start: client.Nanos(start), End: client.Nanos(end), Timeout: chart.MaxTimeout}
}
