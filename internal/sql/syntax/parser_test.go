package syntax

import (
	"errors"
	"math"
	"reflect"
	"testing"

	"github.com/shardline/shardline/internal/sql/value"
)

// Queries are compared with PostgreSQL in package sqltest. These are the other commands.
func TestCommands(t *testing.T) {
	all := &Select{Body: everythingOf(&Table{Name: "t", Position: 15})}
	for text, want := range map[string]Command{
		"SET extra_float_digits = -3":                           &Set{Name: "extra_float_digits", Values: []string{"-3"}},
		`set session "DateStyle" to ISO, 'MDY'`:                 &Set{Name: "datestyle", Values: []string{"iso", "MDY"}},
		"SET LOCAL TIME ZONE 'Europe/Oslo'":                     &Set{Name: "timezone", Values: []string{"Europe/Oslo"}, Local: true},
		"SET TIME ZONE LOCAL":                                   &Set{Name: "timezone"},
		"SET NAMES 'UTF8'":                                      &Set{Name: "client_encoding", Values: []string{"UTF8"}},
		"SET a.b TO DEFAULT":                                    &Set{Name: "a.b"},
		"RESET ALL":                                             &Set{},
		"SHOW TRANSACTION ISOLATION LEVEL":                      &Show{"transaction_isolation"},
		"SET TRANSACTION READ ONLY":                             &SetTransaction{},
		"BEGIN WORK READ ONLY, ISOLATION LEVEL REPEATABLE READ": &Begin{"repeatable read"},
		"SET SESSION CHARACTERISTICS AS TRANSACTION DEFERRABLE": &SetTransaction{},
		"END TRANSACTION":                                       &Commit{},
		"ABORT":                                                 &Rollback{},
		`ROLLBACK TO SAVEPOINT "S1"`:                            &Rollback{"S1"},
		"RELEASE s":                                             &Release{"s"},
		"FETCH FORWARD 10 FROM c":                               &Fetch{Name: "c", Count: 10},
		"MOVE ALL IN c":                                         &Fetch{Name: "c", Count: math.MaxInt64, Move: true},
		"FETCH next":                                            &Fetch{Name: "next", Count: 1},
		"CLOSE ALL":                                             &Close{},
		"DEALLOCATE PREPARE p":                                  &Deallocate{"p"},
		"DISCARD TEMPORARY":                                     &Discard{"temp"},
		"EXPLAIN TABLE t":                                       &Explain{all},
		"COPY   (TABLE t) TO STDOUT (FORMAT binary, HEADER)":    &Copy{all, map[string]string{"format": "binary", "header": "true"}},
		"COPY          t TO STDOUT WITH CSV HEADER NULL AS 'no'": &Copy{all, map[string]string{"format": "csv", "header": "true", "null": "no"}},
	} {
		got, err := Parse(text + "; ;")
		if err != nil || len(got) != 1 || !reflect.DeepEqual(got[0], want) {
			t.Errorf("%s: got %#v and the error %v, want %#v", text, got, err, want)
		}
	}
}

func TestARefusalWaitsForItsTurnButASyntaxErrorDoesNot(t *testing.T) {
	commands, err := Parse("BEGIN; DELETE FROM t WHERE a = ';'; FETCH BACKWARD 1 FROM c; COPY t FROM STDIN; COPY t TO '/file'; SET ROLE r; COMMIT")
	if err != nil || len(commands) != 7 {
		t.Fatalf("got %d commands and the error %v", len(commands), err)
	}
	for i, c := range commands {
		if _, refused := c.(*Refused); refused != (i > 0 && i < 6) {
			t.Errorf("command %d is %#v", i, c)
		}
	}
	_, err = Parse("BEGIN; SELECT 'æ' FROM WHERE")
	if e := (*value.Error)(nil); !errors.As(err, &e) || e.Code != value.SyntaxError || e.Position != 24 {
		t.Errorf("got the error %#v", err)
	}
}
