package main

import (
	"bytes"
	"context"
	"crypto"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/shardline/shardline/internal/node/server"
)

const envFile, certFile, keyFile = "shardline.env", "cert.pem", "key.pem"

type secureCommand struct {
	Out  string   `required:"" type:"path" help:"Directory for the files. Copy it to the same path on every machine."`
	Host []string `env:"-" help:"Names and IP addresses by which clients reach the nodes. Without any, no certificate is made, and a renewal keeps the names."`

	Renew          bool `env:"-" help:"Make a new certificate for the same key. cert.pem then starts with it, and keeps the older ones that are valid."`
	AddTokens      bool `env:"-" xor:"tokens" help:"Give each role one more token."`
	DropOldTokens  bool `env:"-" xor:"tokens" help:"Leave each role only its newest token."`
	AddSecret      bool `env:"-" xor:"secret" help:"Add a cluster secret."`
	DropOldSecrets bool `env:"-" xor:"secret" help:"Leave only the newest secret. Every node must have that by then."`
}

func (*secureCommand) Help() string {
	return `Writes shardline.env, with a cluster secret and read, write and admin tokens, and a self-signed certificate.
Running nodes follow later changes to the secret, the tokens and the certificate.

Examples:

  shardline secure --out /etc/shardline --host a,b,c
  set -a; . /etc/shardline/shardline.env; set +a

  shardline secure --out /etc/shardline --renew`
}

func (c *secureCommand) path(name string) string { return filepath.Join(c.Out, name) }

func (c *secureCommand) Run(context.Context) error {
	rotates := c.AddTokens || c.DropOldTokens || c.AddSecret || c.DropOldSecrets
	if !c.Renew && !rotates {
		return c.create()
	}
	var renewal, rotation error
	if c.Renew {
		renewal = c.renew()
	}
	if rotates {
		rotation = c.rotate()
	}
	return errors.Join(renewal, rotation)
}

func (c *secureCommand) create() error {
	if _, err := os.Stat(c.path(envFile)); err == nil {
		return fmt.Errorf("%s exists, and a cluster may depend on it: see --renew and --add-tokens", c.path(envFile))
	}
	if err := os.MkdirAll(c.Out, 0o755); err != nil {
		return err
	}
	env := fmt.Sprintf("%s%sSHARDLINE_TOKEN_FILE=%q\n", newSecret(), newTokens(), c.path(envFile))
	if len(c.Host) > 0 {
		key, keyPEM, err := newKey()
		if err != nil {
			return err
		}
		cert, err := selfSigned(c.Host, key)
		if err != nil {
			return err
		}
		if err := errors.Join(writeNew(c.path(certFile), cert, 0o644), writeNew(c.path(keyFile), keyPEM, 0o600)); err != nil {
			return err
		}
		env += fmt.Sprintf("SHARDLINE_TLS_CERT=%q\nSHARDLINE_TLS_KEY=%q\nSHARDLINE_CA_CERT=%[1]q\n", c.path(certFile), c.path(keyFile))
	}
	if err := writeNew(c.path(envFile), []byte(env), 0o600); err != nil {
		return err
	}
	fmt.Println("wrote", c.path(envFile))
	if len(c.Host) > 0 {
		c.announceCertificate()
	}
	return nil
}

func (c *secureCommand) announceCertificate() {
	fmt.Println("clients must trust", c.path(certFile), "which expires on", time.Now().Add(certificateLife).Format(time.DateOnly))
}

func newSecret() string { return server.SecretVariable + "=" + rand.Text() + rand.Text() + "\n" }

func newTokens() (lines string) {
	for _, name := range server.TokenVariables {
		lines += name + "=" + rand.Text() + "\n"
	}
	return lines
}

func (c *secureCommand) rotate() error {
	file, err := os.ReadFile(c.path(envFile))
	if err != nil {
		return err
	}
	lines := strings.Split(strings.TrimRight(string(file), "\n"), "\n")
	var kept string
	for i, line := range lines {
		role := server.TokenVariable(line)
		replaced := role != "" && slices.ContainsFunc(lines[i+1:], func(later string) bool { return server.TokenVariable(later) == role })
		isSecret := role == server.SecretVariable
		if drops := isSecret && c.DropOldSecrets || !isSecret && c.DropOldTokens; !drops || !replaced {
			kept += line + "\n"
		} else if isSecret {
			kept += server.SecretTrace(line) + "\n"
		}
	}
	if c.AddTokens {
		kept += newTokens()
	}
	if c.AddSecret {
		kept += newSecret()
	}
	if err := replaceFile(c.path(envFile), []byte(kept)); err != nil {
		return err
	}
	fmt.Println("changed", c.path(envFile)+": copy it to every machine")
	return nil
}

// renew keeps the key, so that one file changes, and the valid certificates, so that a client that trusts the new
// file also reaches nodes that have the old one.
func (c *secureCommand) renew() error {
	old, err := tls.LoadX509KeyPair(c.path(certFile), c.path(keyFile))
	if err != nil {
		return err
	}
	if !bytes.Equal(old.Leaf.RawIssuer, old.Leaf.RawSubject) {
		return fmt.Errorf("%s was issued by %s, which must renew it", c.path(certFile), old.Leaf.Issuer)
	}
	hosts := c.Host
	if len(hosts) == 0 {
		hosts = old.Leaf.DNSNames
		for _, ip := range old.Leaf.IPAddresses {
			hosts = append(hosts, ip.String())
		}
	}
	file, err := selfSigned(hosts, old.PrivateKey.(crypto.Signer))
	if err != nil {
		return err
	}
	for _, der := range old.Certificate {
		if cert, err := x509.ParseCertificate(der); err == nil && time.Now().Before(cert.NotAfter) {
			file = append(file, certificatePEM(der)...)
		}
	}
	if err := replaceFile(c.path(certFile), file); err != nil {
		return err
	}
	c.announceCertificate()
	return nil
}

// replaceFile changes a file all at once. It keeps the mode and the owner, which let a node read it.
func replaceFile(path string, data []byte) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	aside, owner := path+"."+rand.Text(), info.Sys().(*syscall.Stat_t)
	defer func() { _ = os.Remove(aside) }() // it is gone after the rename
	if err := writeNew(aside, data, 0o600); err != nil {
		return err
	}
	if err := errors.Join(os.Chown(aside, int(owner.Uid), int(owner.Gid)), os.Chmod(aside, info.Mode())); err != nil {
		return err
	}
	return os.Rename(aside, path)
}

// writeNew never replaces a file.
func writeNew(path string, data []byte, mode os.FileMode) error {
	f, err := os.OpenFile(path, os.O_CREATE|os.O_EXCL|os.O_WRONLY, mode)
	if err != nil {
		return err
	}
	_, err = f.Write(data)
	return errors.Join(err, f.Sync(), f.Close())
}
