package pgwire

import (
	"flag"
	"fmt"
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/shardline/shardline/internal/sql/sqltest"
)

var fillScripts = flag.Bool("fill-scripts", false, "write PostgreSQL's answers into testdata/scripts.txt")

const scriptsFile = "testdata/scripts.txt"

// An exchange is some messages, and then a line with all that comes back until the server is ready again.
var exchange = regexp.MustCompile(`(?m)((?:^[A-Z].*\n)+)^=(.*)\n`)

func TestScriptsGetTheAnswersThatAreWrittenDown(t *testing.T) {
	followScripts(t, start(t, Config{}, "").connect())
}

func TestPostgreSQLGivesThoseAnswersToo(t *testing.T) {
	p := sqltest.StartPostgres(t)
	p.Load(t, smallTable())
	if filled := followScripts(t, p.Conn); *fillScripts {
		if err := os.WriteFile(scriptsFile, []byte(filled), 0o600); err != nil {
			t.Fatal(err)
		}
	}
}

func followScripts(t *testing.T, conn *pgconn.PgConn) (filled string) {
	text, err := os.ReadFile(scriptsFile)
	if err != nil {
		t.Fatal(err)
	}
	return exchange.ReplaceAllStringFunc(string(text), func(step string) string {
		m := exchange.FindStringSubmatch(step)
		for line := range strings.Lines(m[1]) {
			conn.Frontend().Send(messageOf(strings.TrimSpace(line)))
		}
		if !strings.HasPrefix(m[1], "Query") {
			conn.Frontend().Send(&pgproto3.Sync{})
		}
		got := answersOf(t, conn.Frontend())
		if got != m[2] && !*fillScripts {
			t.Errorf("%sgot %s\nwant%s", m[1], got, m[2])
		}
		return m[1] + "=" + got + "\n"
	})
}

// messageOf reads a line of a script, in which - is the empty name.
func messageOf(line string) pgproto3.FrontendMessage {
	kind, rest, _ := strings.Cut(line, " ")
	words := strings.Fields(rest)
	name := func(i int) string { return strings.TrimPrefix(words[i], "-") }
	number := func(i int) int { n, _ := strconv.Atoi(words[i]); return n }
	switch kind {
	case "Parse":
		return &pgproto3.Parse{Name: name(0), Query: strings.Join(words[1:], " ")}
	case "Bind": // a portal, a statement, the format of the results, and the parameters
		m := &pgproto3.Bind{DestinationPortal: name(0), PreparedStatement: name(1), ResultFormatCodes: []int16{int16(number(2))}}
		for _, param := range words[3:] {
			m.Parameters = append(m.Parameters, []byte(param))
		}
		return m
	case "Describe":
		return &pgproto3.Describe{ObjectType: words[0][0], Name: name(1)}
	case "Execute":
		return &pgproto3.Execute{Portal: name(0), MaxRows: uint32(number(1))}
	case "Close":
		return &pgproto3.Close{ObjectType: words[0][0], Name: name(1)}
	}
	return &pgproto3.Query{String: rest}
}

func answersOf(t *testing.T, server *pgproto3.Frontend) (all string) {
	err := server.Flush()
	for err == nil {
		var message pgproto3.BackendMessage
		if message, err = server.Receive(); err != nil {
			break
		}
		all += " " + printMessage(message)
		if _, ready := message.(*pgproto3.ReadyForQuery); ready {
			return all
		}
	}
	t.Fatal(all, err)
	return ""
}

func printMessage(message pgproto3.BackendMessage) string {
	var parts []string
	switch m := message.(type) {
	case *pgproto3.RowDescription:
		for _, f := range m.Fields {
			parts = append(parts, fmt.Sprintf("%s:%d:%d", f.Name, f.DataTypeOID, f.Format))
		}
		return "columns(" + strings.Join(parts, " ") + ")"
	case *pgproto3.DataRow:
		for _, v := range m.Values {
			if parts = append(parts, fmt.Sprintf("%q", v)); v == nil {
				parts[len(parts)-1] = "null"
			}
		}
		return "[" + strings.Join(parts, " ") + "]"
	case *pgproto3.ParameterDescription:
		return fmt.Sprint("parameters", m.ParameterOIDs)
	case *pgproto3.CopyOutResponse:
		return fmt.Sprint("copy", m.OverallFormat, m.ColumnFormatCodes)
	case *pgproto3.CopyData:
		return fmt.Sprintf("%q", m.Data)
	case *pgproto3.CommandComplete:
		return "<" + string(m.CommandTag) + ">"
	case *pgproto3.ErrorResponse:
		return "error:" + m.Code
	case *pgproto3.NoticeResponse:
		return "warning:" + m.Code
	case *pgproto3.ParameterStatus:
		return m.Name + "=" + m.Value
	case *pgproto3.ReadyForQuery:
		return "ready:" + string(m.TxStatus)
	}
	return strings.TrimPrefix(fmt.Sprintf("%T", message), "*pgproto3.")
}
