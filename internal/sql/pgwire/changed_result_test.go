package pgwire

import (
	"errors"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/shardline/shardline/internal/sql/sqltest"
	"github.com/shardline/shardline/internal/sql/value"
)

// JDBC and asyncpg prepare a statement again only if the error has this routine.
func TestAChangedResultNamesTheRoutineThatDriversKnow(t *testing.T) {
	h := start(t, Config{}, "")
	conn := h.connect()
	_, err := conn.Prepare(t.Context(), "all", "SELECT * FROM t", nil)
	h.check(err)
	h.tables.Store(&sqltest.Catalog{{Name: "t", Of: append(smallTable().Of, value.Column{Name: "pitch", Type: value.Float8})}})
	_, err = conn.ExecPrepared(t.Context(), "all", nil, nil, nil).Close()
	h.wantCode(err, value.FeatureNotSupported)
	if e, ok := errors.AsType[*pgconn.PgError](err); !ok || e.Routine != "RevalidateCachedQuery" {
		t.Errorf("got %#v", err)
	}
}
