package catalog

import (
	"errors"
	"runtime"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/sql/source"
	"github.com/shardline/shardline/internal/sql/syntax"
	"github.com/shardline/shardline/internal/sql/tree"
	"github.com/shardline/shardline/internal/sql/value"
)

type (
	args  = []value.Value
	types = []value.Type
	body  = func(args) (value.Value, error)
)

func always(v value.Value) body { return func(args) (value.Value, error) { return v, nil } }

func text(s string) body { return always(value.NewText(s)) }

// overloads makes a function for each list of parameters. With no body it binds, which is enough on tables that are always empty.
func overloads(name string, result value.Type, run body, params ...types) (all []*tree.Function) {
	if params == nil {
		params = []types{nil}
	}
	for _, p := range params {
		f := &tree.Function{Name: name, Params: p, Result: result, Stable: true}
		if run != nil {
			f.Eval = func(_ *value.Settings, a args) (value.Value, error) { return run(a) }
		}
		all = append(all, f)
	}
	return all
}

// Functions returns those that describe the connection and the catalogue, or else the source's.
func (c *Catalog) Functions(name string) []*tree.Function {
	const oid, str, integer, boolean = value.OID, value.Text, value.Int4, value.Bool
	is := func(result value.Type, run body, params ...types) []*tree.Function {
		return overloads(name, result, run, params...)
	}
	yes, no, user := always(value.NewBool(true)), always(value.NewBool(false)), value.CutName(c.session.Settings.User)
	switch name {
	case "version":
		return is(str, text("PostgreSQL "+c.session.Parameters["server_version"]+" on "+runtime.GOARCH+"-"+runtime.GOOS+", 64-bit"))
	case "current_database", "current_catalog":
		return is(value.Name, text(c.database()))
	case "current_user", "current_role", "session_user", "user":
		return is(value.Name, text(user))
	case "current_schema":
		return is(value.Name, text(source.Schema))
	case "current_schemas":
		return is(value.Name.Array(), currentSchemas, types{boolean})
	case "current_setting":
		return is(str, c.currentSetting, types{str}, types{str, boolean})
	case "pg_backend_pid":
		return is(integer, always(value.NewInt(int64(c.session.ID))))
	case "pg_client_encoding", "getdatabaseencoding":
		return is(value.Name, text("UTF8"))
	case "pg_encoding_to_char":
		return is(value.Name, encodingName, types{integer})
	case "pg_is_in_recovery":
		return is(boolean, no)
	case "pg_my_temp_schema":
		return is(oid, always(value.NewInt(0)))
	case "pg_is_other_temp_schema":
		return is(boolean, no, types{oid})
	case "pg_get_userbyid":
		return is(value.Name, text(user), types{oid})

	case "pg_table_is_visible":
		return is(boolean, c.tableIsVisible, types{oid})
	case "pg_type_is_visible", "pg_function_is_visible", "pg_collation_is_visible":
		return is(boolean, yes, types{oid})
	case "pg_relation_is_publishable":
		return is(boolean, no, types{value.Regclass})
	case "to_regclass":
		return is(value.Regclass, c.toRegclass, types{str})
	case "to_regtype":
		return is(value.Regtype, toRegtype, types{str})
	case "format_type":
		f := is(str, formatType, types{oid, integer})
		f[0].TakesNulls = true
		return f
	case "quote_ident":
		return is(str, func(a args) (value.Value, error) { return value.NewText(quoted(a[0].Text())), nil }, types{str})
	case "parse_ident":
		return is(value.TextArray, parseIdent, types{str})
	case "has_table_privilege", "has_any_column_privilege", "has_schema_privilege", "has_database_privilege":
		return is(boolean, hasPrivilege, types{str, str}, types{oid, str}, types{value.Name, str, str}, types{value.Name, oid, str})

	// Nothing has a comment, a default, a sequence or a definition.
	case "obj_description", "shobj_description":
		return is(str, always(value.Null), types{oid}, types{oid, value.Name})
	case "col_description":
		return is(str, always(value.Null), types{oid, integer})
	case "pg_get_serial_sequence":
		return is(str, always(value.Null), types{str, str})
	case "pg_get_viewdef", "pg_get_constraintdef", "pg_get_triggerdef", "pg_get_ruledef", "pg_get_partkeydef", "pg_get_statisticsobjdef_columns":
		return is(str, always(value.Null), types{oid}, types{oid, boolean})
	case "pg_get_indexdef":
		return is(str, always(value.Null), types{oid}, types{oid, integer, boolean})
	case "pg_table_size", "pg_relation_size", "pg_total_relation_size": // which is not known
		return is(value.Int8, always(value.Null), types{value.Regclass})

	// Clients call these only with nulls, or on no rows.
	case "pg_get_expr":
		return is(str, nil, types{value.NodeTree, oid}, types{value.NodeTree, oid, boolean})
	case "pg_size_pretty":
		return is(str, nil, types{value.Int8})
	case "array_to_string":
		return is(str, nil, types{value.ACLItem.Array(), str})
	case "json_build_object":
		f := is(value.JSON, nil, types{value.Unknown})
		f[0].Variadic, f[0].TakesNulls = true, true
		return f
	case "_pg_expandarray":
		f := is(value.Record, nil, types{value.Int2Vector})
		f[0].Kind, f[0].Columns = tree.SetReturning, []value.Column{{Name: "x", Type: value.Int2}, {Name: "n", Type: integer}}
		return f
	}
	return c.Source.Functions(name)
}

func currentSchemas(a args) (value.Value, error) {
	schemas := args{value.NewText(systemSchema), value.NewText(source.Schema)}
	if !a[0].Bool() {
		schemas = schemas[1:]
	}
	return value.NewArray(schemas), nil
}

func (c *Catalog) currentSetting(a args) (value.Value, error) {
	setting, err := c.session.Settings.Show(a[0].Text())
	if err != nil && len(a) > 1 && a[1].Bool() {
		return value.Null, nil
	}
	return value.NewText(setting), err
}

func encodingName(a args) (value.Value, error) {
	if a[0].Int() != utf8Encoding {
		return value.Null, value.Unsupported("the encoding %d", a[0].Int())
	}
	return value.NewText("UTF8"), nil
}

func (c *Catalog) tableIsVisible(a args) (value.Value, error) {
	r, err := c.withOID(a[0].Int())
	if r == nil {
		return value.Null, err
	}
	return value.NewBool(r.isVisible()), nil
}

func (c *Catalog) toRegclass(a args) (value.Value, error) {
	oid, err := c.OIDOf(value.Regclass, a[0].Text())
	if e, ok := errors.AsType[*value.Error](err); ok && e.Code == value.UndefinedTable {
		return value.Null, nil
	}
	return value.NewInt(oid), err
}

// toRegtype refuses a name that may be one of SQL's other spellings, such as int.
func toRegtype(a args) (value.Value, error) {
	t, err := value.ParseText(value.Regtype, a[0].Text(), nil)
	if err != nil && !syntax.NeedsQuotes(a[0].Text()) {
		return value.Null, nil
	}
	return t, err
}

func parseIdent(a args) (value.Value, error) {
	schema, name, ok := splitName(a[0].Text())
	if !ok {
		return value.Null, value.Unsupported("parse_ident of %q", a[0].Text())
	} else if schema == "" {
		return value.NewArray(args{value.NewText(name)}), nil
	}
	return value.NewArray(args{value.NewText(schema), value.NewText(name)}), nil
}

func formatType(a args) (value.Value, error) {
	t := value.Type(a[0].Int())
	switch {
	case a[0].IsNull():
		return value.Null, nil
	case t == 0:
		return value.NewText("-"), nil
	case !t.Known() || !a[1].IsNull() && a[1].Int() >= 0:
		return value.Null, value.Unsupported("the name of %s with the modifier %d", t, a[1].Int())
	}
	return value.NewText(t.String()), nil
}

// hasPrivilege grants reading alone. What a token may not read is not listed at all.
func hasPrivilege(a args) (value.Value, error) {
	asked := strings.Split(strings.ToLower(a[len(a)-1].Text()), ",")
	reads := func(p string) bool {
		return slices.Contains([]string{"select", "usage", "connect"}, strings.TrimSpace(p))
	}
	return value.NewBool(slices.ContainsFunc(asked, reads)), nil
}
