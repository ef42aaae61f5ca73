package server_test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/node/server"
)

func TestCredentialsChangeWithNoRestart(t *testing.T) {
	t.Parallel()
	dir, port := t.TempDir(), freePorts(t, 2)
	envFile, certFile, oldCert := filepath.Join(dir, "shardline.env"), filepath.Join(dir, "cert.pem"), filepath.Join(dir, "old.pem")
	read := func(path string) []byte {
		file, err := os.ReadFile(path)
		check(t, err)
		return file
	}
	mustRun(t, "secure", "--out", dir, "--host", "127.0.0.1")
	check(t, os.WriteFile(oldCert, read(certFile), 0o600))
	env := strings.Fields(strings.ReplaceAll(string(read(envFile)), `"`, ""))
	addr := fmt.Sprint("127.0.0.1:", port)
	spawn(t, env, "node", "--dir", t.TempDir(), "--http", addr, "--listen", fmt.Sprint("127.0.0.1:", port+1))
	eventually(t, func() error { _, err := run(t, env, "create", "--url", "https://"+addr, "--nodes", "1"); return err })
	status := func(token, trusted string) (*admin.Status, error) {
		transport, err := client.NewTransport(trusted)
		check(t, err)
		defer transport.CloseIdleConnections()
		return (&admin.Client{URL: "https://" + addr, Token: token, HTTP: &http.Client{Transport: transport}}).Status(t.Context())
	}
	works := func(token, trusted string, want bool) func() error {
		return func() error {
			if _, err := status(token, trusted); (err == nil) != want {
				return errors.Join(errors.New("the node has not followed the change"), err)
			}
			return nil
		}
	}

	mustRun(t, "secure", "--out", dir, "--add-tokens")
	tokens, err := server.ParseTokens(read(envFile))
	check(t, err)
	old, fresh := tokens.Admin[0], tokens.Admin[1]
	eventually(t, works(fresh, certFile, true))
	check(t, works(old, certFile, true)())
	mustRun(t, "secure", "--out", dir, "--drop-old-tokens")
	eventually(t, works(old, certFile, false)) // though it is still in the node's environment

	mustRun(t, "secure", "--out", dir, "--renew")
	check(t, works(fresh, certFile, true)())
	eventually(t, works(fresh, oldCert, false))

	check(t, os.WriteFile(envFile, nil, 0o600))
	eventually(t, func() error {
		s, err := status(fresh, certFile)
		check(t, err)
		if s.CertificateExpires.IsZero() || !strings.Contains(fmt.Sprint(s.Problems), "token file") {
			return fmt.Errorf("the status is %+v", s)
		}
		return nil
	})
	check(t, works("", certFile, false)())
}

func TestUpWithATokenForItsNodes(t *testing.T) {
	t.Parallel()
	const token = "a-token,with:punctuation"
	port := freePorts(t, 2)
	spawn(t, nil, "up", "--nodes", "1", "--dir", t.TempDir(), "--port", fmt.Sprint(port), "--", "--write-token", token)
	url := fmt.Sprint("127.0.0.1:", port)
	eventually(t, func() error { _, err := run(t, nil, "status", "--url", url, "--token", token); return err })
	if _, err := run(t, nil, "status", "--url", url); err == nil {
		t.Error("the node needs no token")
	}
}
