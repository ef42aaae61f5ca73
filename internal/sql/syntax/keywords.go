package syntax

import "strings"

// words is a list with a space before and after each word.
type words string

func (w words) has(word string) bool { return strings.Contains(string(w), " "+word+" ") }

// PostgreSQL 15's keywords that cannot stand for every name, by the categories of pg_get_keywords.
const (
	reserved words = " all analyse analyze and any array as asc asymmetric both case cast check collate column constraint create" +
		" current_catalog current_date current_role current_time current_timestamp current_user default deferrable desc distinct do else end" +
		" except false fetch for foreign from grant group having in initially intersect into lateral leading limit localtime localtimestamp" +
		" not null offset on only or order placing primary references returning select session_user some symmetric table then to trailing" +
		" true union unique user using variadic when where window with "
	notForColumns words = " authorization binary collation concurrently cross current_schema freeze full ilike inner is isnull join left like" +
		" natural notnull outer overlaps right similar tablesample verbose "
	notForFunctions words = " between bigint bit boolean char character coalesce dec decimal exists extract float greatest grouping inout int" +
		" integer interval least national nchar none normalize nullif numeric out overlay position precision real row setof smallint substring" +
		" time timestamp treat trim values varchar xmlattributes xmlconcat xmlelement xmlexists xmlforest xmlnamespaces xmlparse xmlpi xmlroot" +
		" xmlserialize xmltable "
	needingAs words = " char character day filter hour minute month over precision second varying within without year "
)

const (
	// clauseWords are never where this parser stops, unless PostgreSQL's does too.
	clauseWords words = " from where group having order limit union intersect except on "
	// otherSyntax has unreserved words with which PostgreSQL's grammar goes on where ours ends.
	otherSyntax words = " exclude search cycle ties document normalized nfc nfd nfkc nfkd uescape sets of chain "

	changingStatements words = " alter analyse analyze call checkpoint cluster comment create delete do drop grant import insert load lock" +
		" merge reassign refresh reindex revoke security truncate update vacuum "
	otherStatements words = " execute listen notify prepare unlisten "
)

// NeedsQuotes reports whether a name must be quoted to be read as it is.
func NeedsQuotes(name string) bool {
	return name == "" || isDigit(name[0]) || strings.Trim(name, "abcdefghijklmnopqrstuvwxyz0123456789_") != "" ||
		reserved.has(name) || notForColumns.has(name) || notForFunctions.has(name)
}
