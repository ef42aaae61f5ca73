// Package catalog adds pg_catalog and information_schema to a snapshot's tables, and the functions that clients use with them.
// They are ordinary tables, so no statement is recognised by its text. Those of things that cannot exist here are empty.
package catalog

import (
	"context"
	"hash/crc32"
	"math"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/sql/source"
	"github.com/shardline/shardline/internal/sql/tree"
	"github.com/shardline/shardline/internal/sql/value"
)

// The schemas, beside source.Schema.
const (
	systemSchema      = "pg_catalog"
	informationSchema = "information_schema"
)

var schemaOIDs = map[string]int64{systemSchema: 11, source.Schema: 2200, informationSchema: 13000}

const (
	ownerOID     = 10 // the connection's user, who is shown as the owner of everything
	firstUserOID = 16384
)

// Source has the tables of the schema public.
type Source interface {
	tree.Catalog
	// Databases returns the names that a client could connect to.
	Databases(ctx context.Context) ([]string, error)
}

// Session describes the connection.
type Session struct {
	ID         uint32
	Settings   *value.Settings
	Parameters map[string]string
}

// Catalog is the tree.Catalog and the value.Names of one statement.
type Catalog struct {
	Source
	ctx     context.Context // the statement's, as functions are given none
	session Session
	all     []relation // once they have been wanted
}

// relation is a table in any schema.
type relation struct {
	oid          int64
	schema, name string
	columns      []value.Column
}

// Over returns the catalogue of a source.
func Over(ctx context.Context, s Source, session Session) *Catalog {
	return &Catalog{Source: s, ctx: ctx, session: session}
}

// Table looks in pg_catalog and then in public, if no schema is given.
func (c *Catalog) Table(ctx context.Context, schema, name string) (tree.Table, error) {
	for _, r := range systemTables() {
		if r.isNamed(schema, name) {
			return &table{r, c}, nil
		}
	}
	return c.Source.Table(ctx, schema, name)
}

func (r relation) isNamed(schema, name string) bool {
	return r.name == name && (r.schema == schema || schema == "" && r.schema != informationSchema)
}

// relations returns the catalogue's tables, and then the source's. Those keep their OIDs between statements, as they are hashes.
func (c *Catalog) relations() ([]relation, error) {
	if c.all != nil {
		return c.all, nil
	}
	names, err := c.Tables(c.ctx)
	if err != nil {
		return nil, err
	}
	all, taken := slices.Clone(systemTables()), map[int64]bool{}
	for _, name := range names {
		t, err := c.Source.Table(c.ctx, source.Schema, name)
		if err != nil {
			return nil, err
		}
		oid := firstUserOID + int64(crc32.ChecksumIEEE([]byte(name)))%(math.MaxInt32/2) // some drivers read it as an integer
		for taken[oid] {
			oid++
		}
		all, taken[oid] = append(all, relation{oid, source.Schema, name, t.Columns()}), true
	}
	c.all = all
	return all, nil
}

// find returns the first relation that matches, or nil. It asks the source only if none of the catalogue's does.
func (c *Catalog) find(matches func(relation) bool) (*relation, error) {
	all, err := systemTables(), error(nil)
	if !slices.ContainsFunc(all, matches) {
		all, err = c.relations()
	}
	if i := slices.IndexFunc(all, matches); i >= 0 {
		return &all[i], nil
	}
	return nil, err
}

func (c *Catalog) withOID(oid int64) (*relation, error) {
	return c.find(func(r relation) bool { return r.oid == oid })
}

// isVisible reports whether a relation's name alone means it.
func (r relation) isVisible() bool {
	hides := func(other relation) bool { return other.isNamed(systemSchema, r.name) }
	return r.schema == systemSchema || r.schema == source.Schema && !slices.ContainsFunc(systemTables(), hides)
}

// NameOf implements value.Names.
func (c *Catalog) NameOf(t value.Type, oid int64) (string, bool) {
	switch t {
	case value.Regclass:
		r, _ := c.withOID(oid) // the number stands in for a name that cannot be had
		if r == nil {
			return "", false
		} else if r.isVisible() {
			return quoted(r.name), true
		}
		return r.schema + "." + quoted(r.name), true
	case value.Regnamespace:
		for name, own := range schemaOIDs {
			if own == oid {
				return name, true
			}
		}
	case value.Regproc:
		if i := oid - firstRoutineOID; i >= 0 && i < int64(len(routines())) {
			return routines()[i], true
		}
	}
	return "", false
}

// OIDOf implements value.Names.
func (c *Catalog) OIDOf(t value.Type, text string) (int64, error) {
	schema, name, ok := splitName(text)
	switch name = value.CutName(name); {
	case !ok:
	case t == value.Regclass:
		r, err := c.find(func(r relation) bool { return r.isNamed(schema, name) })
		if r != nil {
			return r.oid, nil
		} else if err != nil {
			return 0, err
		}
		return 0, value.Errorf(value.UndefinedTable, "relation %q does not exist", strings.TrimPrefix(schema+"."+name, "."))
	case t == value.Regnamespace && schema == "":
		if oid, known := schemaOIDs[name]; known {
			return oid, nil
		}
		return 0, value.Errorf(value.InvalidSchemaName, "schema %q does not exist", name)
	case t == value.Regproc && (schema == "" || schema == systemSchema) && routineOID(name) != 0:
		return routineOID(name), nil
	}
	return 0, value.Unsupported("the %s %q", t, text)
}
