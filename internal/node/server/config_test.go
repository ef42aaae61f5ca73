package server

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/api"
)

func TestUnsafeSettingsAreRefused(t *testing.T) {
	long := strings.Repeat("x", 40)
	both := api.Tokens{Write: []string{long}, Admin: []string{long + "y"}}
	for name, c := range map[string]struct {
		cfg  Config
		want string
	}{
		"loopback":            {Config{Listen: "[::1]:1", HTTP: "localhost:2"}, ""},
		"peers, no secret":    {Config{Listen: ":1", HTTP: "127.0.0.1:2"}, "needs --secret"},
		"a name, no secret":   {Config{Listen: "a.example:1", HTTP: "127.0.0.1:2"}, "needs --secret"},
		"clients, no secret":  {Config{Listen: "127.0.0.1:1", HTTP: "0.0.0.0:2", Tokens: api.Tokens{Write: []string{long}}}, "needs --secret"},
		"clients, no token":   {Config{Listen: ":1", HTTP: "[::]:2", Secret: long}, "needs --write-token"},
		"no admin token":      {Config{Listen: ":1", HTTP: ":2", Secret: long, Tokens: api.Tokens{Write: both.Write}, PlainHTTP: true}, "needs an --admin-token"},
		"senders are admins":  {Config{Listen: ":1", HTTP: ":2", Secret: long, Tokens: api.Tokens{Write: both.Write, Admin: both.Write}, PlainHTTP: true}, "needs an --admin-token"},
		"in the clear":        {Config{Listen: ":1", HTTP: ":2", Secret: long, Tokens: both}, "SHARDLINE_PLAIN_HTTP=true"},
		"behind a proxy":      {Config{Listen: ":1", HTTP: ":2", Secret: long, Tokens: both, PlainHTTP: true}, ""},
		"clients on loopback": {Config{Listen: ":1", HTTP: "localhost:2", Secret: long, Tokens: api.Tokens{Write: both.Write}}, ""},
		"short token":         {Config{Listen: ":1", HTTP: ":2", Secret: long, Tokens: api.Tokens{Write: []string{long, "abc"}, Admin: both.Admin}, PlainHTTP: true}, "at least 16"},
		"readers could write": {Config{Listen: ":1", HTTP: ":2", Secret: long, Tokens: api.Tokens{Read: both.Write, Write: both.Write, Admin: both.Admin}, PlainHTTP: true}, "must differ"},
		"spaced admin token":  {Config{Listen: ":1", HTTP: ":2", Secret: long, Tokens: api.Tokens{Write: both.Write, Admin: []string{" " + both.Write[0]}}, PlainHTTP: true}, "blank"},
		"secured":             {Config{Listen: ":1", HTTP: ":2", Secret: long, Tokens: both, CertFile: "cert.pem", KeyFile: "key.pem"}, ""},
	} {
		if _, err := c.cfg.complete(); (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s: got %v, want %q", name, err, c.want)
		}
	}
}

func TestATokenFileOffLoopbackNeedsAnAdminToken(t *testing.T) {
	const writer, admin = "SHARDLINE_WRITE_TOKEN=wwwwwwwwwwwwwwww\n", "SHARDLINE_ADMIN_TOKEN=aaaaaaaaaaaaaaaa\n"
	cfg := &Config{HTTP: ":2", TokenFile: filepath.Join(t.TempDir(), "tokens"), Log: slog.New(slog.DiscardHandler)}
	save := func(content string) {
		if err := os.WriteFile(cfg.TokenFile, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	save(writer)
	if _, err := loadCredentials(cfg, nil); err == nil || !strings.Contains(err.Error(), "--admin-token") {
		t.Errorf("a start with no admin token gave %v", err)
	}
	save(writer + admin)
	c, err := loadCredentials(cfg, nil)
	if err != nil {
		t.Fatal(err)
	}
	save(writer)
	if file := c.sources[0]; file.load(file.read()) == nil || !c.failing() {
		t.Error("a running node took a file that lacks the admin token")
	}
}
