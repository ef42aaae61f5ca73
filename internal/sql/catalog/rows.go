package catalog

import (
	"maps"
	"slices"
	"strconv"

	"github.com/shardline/shardline/internal/sql/source"
	"github.com/shardline/shardline/internal/sql/value"
)

const (
	heapOID             = 2
	defaultCollationOID = 100
	cCollationOID       = 950
	tablespaceOID       = 1663
	utf8Encoding        = 6
)

// rowsOf adds those of one of systemTables.
func (c *Catalog) rowsOf(table string, add func(row)) error {
	user, system := c.session.Settings.User, schemaOIDs[systemSchema]
	switch table {
	case "pg_class", "pg_tables", "tables", "pg_attribute", "columns":
		all, err := c.relations()
		for _, r := range all {
			c.describe(r, table, add)
		}
		return err
	case "pg_namespace", "schemata":
		for _, name := range slices.Sorted(maps.Keys(schemaOIDs)) {
			add(row{
				"oid": schemaOIDs[name], "nspname": name, "nspowner": ownerOID,
				"catalog_name": c.database(), "schema_name": name, "schema_owner": value.CutName(user),
			})
		}
	case "pg_database":
		return c.addDatabases(add)
	case "pg_type":
		for _, t := range value.Types() {
			add(typeRow(t))
		}
	case "pg_proc":
		for _, name := range routines() {
			add(row{
				"oid": routineOID(name), "proname": name, "pronamespace": system, "proowner": ownerOID,
				"prokind": "f", "proargtypes": value.NewArray(nil), "prosrc": name,
			})
		}
	case "pg_settings":
		for _, name := range slices.Sorted(maps.Keys(c.session.Parameters)) {
			add(row{"name": name, "setting": c.session.Parameters[name], "context": "user", "vartype": "string", "sourceline": value.Null})
		}
	case "pg_roles", "pg_user":
		add(row{"oid": ownerOID, "rolname": value.CutName(user), "rolcanlogin": true, "rolconnlimit": -1, "usename": value.CutName(user), "usesysid": ownerOID})
	case "pg_am":
		add(row{"oid": heapOID, "amname": "heap", "amtype": "t"})
	case "pg_tablespace":
		add(row{"oid": tablespaceOID, "spcname": "pg_default", "spcowner": ownerOID})
	case "pg_collation":
		for i, name := range []string{"default", "C"} {
			add(row{
				"oid": []int{defaultCollationOID, cCollationOID}[i], "collname": name, "collnamespace": system, "collowner": ownerOID,
				"collprovider": "dc"[i : i+1], "collisdeterministic": true, "collencoding": -1,
			})
		}
	case "character_sets":
		add(row{"character_set_name": "UTF8", "character_repertoire": "UCS", "form_of_use": "UTF8", "default_collate_catalog": c.database()})
	}
	return nil
}

func (c *Catalog) database() string { return value.CutName(c.session.Settings.Database) }

// addDatabases includes the name that the client connected with, which may be unknown to the cluster.
func (c *Catalog) addDatabases(add func(row)) error {
	names, err := c.Databases(c.ctx)
	if !slices.Contains(names, c.session.Settings.Database) {
		names = append(slices.Clip(names), c.session.Settings.Database)
	}
	for i, name := range names {
		add(row{
			"oid": firstUserOID + i, "datname": value.CutName(name), "datdba": ownerOID, "encoding": utf8Encoding, "datlocprovider": "c",
			"datallowconn": true, "datconnlimit": -1, "dattablespace": tablespaceOID, "datcollate": "C", "datctype": "C",
		})
	}
	return err
}

// describe adds what one of systemTables has about a relation.
func (c *Catalog) describe(r relation, table string, add func(row)) {
	kind, kindName := "r", "BASE TABLE"
	if r.schema == informationSchema {
		kind, kindName = "v", "VIEW"
	}
	switch table {
	case "pg_class":
		add(row{
			"oid": r.oid, "relname": r.name, "relnamespace": schemaOIDs[r.schema], "relowner": ownerOID, "relam": heapOID, "reltuples": -1.0,
			"relpersistence": "p", "relkind": kind, "relnatts": min(len(r.columns), 1<<15-1), "relispopulated": true, "relreplident": "d",
		})
	case "pg_tables":
		if kind == "r" {
			add(row{"schemaname": r.schema, "tablename": r.name, "tableowner": value.CutName(c.session.Settings.User)})
		}
	case "tables":
		add(row{
			"table_catalog": c.database(), "table_schema": r.schema, "table_name": r.name, "table_type": kindName,
			"is_insertable_into": "NO", "is_typed": "NO",
		})
	case "pg_attribute":
		for i, column := range r.columns {
			add(row{
				"attrelid": r.oid, "attname": column.Name, "atttypid": column.Type, "attstattarget": -1, "attlen": int(column.Type.Size()),
				"attnum": i + 1, "attcacheoff": -1, "atttypmod": -1, "attbyval": isByValue(column.Type), "attalign": alignment(column.Type),
				"attstorage": storage(column.Type), "attnotnull": r.isNeverNull(i), "attislocal": true, "attcollation": collation(column.Type),
			})
		}
	case "columns":
		for i := range r.columns {
			add(c.columnRow(r, i))
		}
	}
}

// isNeverNull is true of time and time_ns.
func (r relation) isNeverNull(column int) bool {
	return r.schema == source.Schema && column <= int(source.TimeNanos)
}

func (c *Catalog) columnRow(r relation, i int) row {
	t := r.columns[i].Type
	described := row{
		"table_catalog": c.database(), "table_schema": r.schema, "table_name": r.name, "column_name": r.columns[i].Name,
		"ordinal_position": i + 1, "is_nullable": "YES", "data_type": t.String(), "dtd_identifier": strconv.Itoa(i + 1),
		"udt_catalog": c.database(), "udt_schema": systemSchema, "udt_name": t.Name(),
		"is_self_referencing": "NO", "is_identity": "NO", "identity_cycle": "NO", "is_generated": "NEVER", "is_updatable": "NO",
	}
	if r.isNeverNull(i) {
		described["is_nullable"] = "NO"
	}
	switch t {
	case value.Int2, value.Int4, value.Int8:
		maps.Copy(described, row{"numeric_precision": 8 * int(t.Size()), "numeric_precision_radix": 2, "numeric_scale": 0})
	case value.Float8:
		maps.Copy(described, row{"numeric_precision": 53, "numeric_precision_radix": 2})
	case value.Timestamptz:
		described["datetime_precision"] = 6
	case value.Text:
		described["character_octet_length"] = 1 << 30
	}
	if t.Elem() != 0 {
		described["data_type"] = "ARRAY"
	}
	return described
}
