package pgwire

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/sql/exec"
	"github.com/shardline/shardline/internal/sql/source"
)

// signInRetry outlasts an election, and still tells of a wrong address soon.
const signInRetry = 3 * time.Second

// SignInTo returns a Config.SignIn for a cluster. The password is the only token that a connection's requests have.
// Give the client's configuration a Transport, which all connections then share.
func SignInTo(cluster client.Config) SignIn {
	return func(ctx context.Context, database, password string, memory *exec.Budget) (func() Snapshot, error) {
		own := cluster
		own.Token, own.Memory = password, memory
		c, err := client.New(own)
		if err != nil {
			return nil, err
		}
		own.RetryFor = signInRetry
		brief, _ := client.New(own) // as before
		found := new(atomic.Bool)
		trial := source.Open(source.Config{Client: brief, Database: database, Found: found, Memory: memory})
		defer trial.Close()
		if err := trial.Take(ctx); err != nil {
			return nil, err
		}
		return func() Snapshot {
			return source.Open(source.Config{Client: c, Database: database, Found: found, Memory: memory})
		}, nil
	}
}
