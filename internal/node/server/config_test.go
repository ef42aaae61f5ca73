package server

import (
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/api"
)

func TestUnsafeSettingsAreRefused(t *testing.T) {
	long := strings.Repeat("x", 40)
	for name, c := range map[string]struct {
		cfg  Config
		want string
	}{
		"loopback":            {Config{Listen: "[::1]:1", HTTP: "localhost:2"}, ""},
		"peers, no secret":    {Config{Listen: ":1", HTTP: "127.0.0.1:2"}, "needs --secret"},
		"a name, no secret":   {Config{Listen: "a.example:1", HTTP: "127.0.0.1:2"}, "needs --secret"},
		"clients, no secret":  {Config{Listen: "127.0.0.1:1", HTTP: "0.0.0.0:2", Tokens: api.Tokens{Write: []string{long}}}, "needs --secret"},
		"clients, no token":   {Config{Listen: ":1", HTTP: "[::]:2", Secret: long}, "needs --write-token"},
		"short token":         {Config{Listen: ":1", HTTP: ":2", Secret: long, Tokens: api.Tokens{Write: []string{long, "abc"}}}, "at least 16"},
		"readers could write": {Config{Listen: ":1", HTTP: ":2", Secret: long, Tokens: api.Tokens{Read: []string{long}, Write: []string{long}}}, "must differ"},
		"secured":             {Config{Listen: ":1", HTTP: ":2", Secret: long, Tokens: api.Tokens{Write: []string{long}}}, ""},
	} {
		if _, err := c.cfg.complete(); (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s: got %v, want %q", name, err, c.want)
		}
	}
}
