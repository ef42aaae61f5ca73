package gateway

import (
	"context"
	"errors"
	"testing"

	"github.com/shardline/shardline/internal/model/access"
	"github.com/shardline/shardline/internal/model/chart"
)

var asAdmin = access.With(context.Background(), access.Unlimited)

func TestAQueryWithNoCallerReadsNothing(t *testing.T) {
	scope := chart.Scope{Selectors: []string{"power"}, End: 1}
	if _, err := new(Gateway).begin(t.Context(), &scope); !errors.Is(err, access.ErrNoCaller) {
		t.Errorf("got %v", err)
	}
}
