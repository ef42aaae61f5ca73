package main

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"time"
)

// certificateLife is the longest that macOS accepts.
const certificateLife = 825 * 24 * time.Hour

type secureCommand struct {
	Out  string   `required:"" type:"path" help:"Directory for the files. Copy it to the same path on every machine."`
	Host []string `env:"-" help:"Names and IP addresses by which clients reach the nodes. Without any, no certificate is made."`
}

func (*secureCommand) Help() string {
	return `Writes shardline.env, with a cluster secret and read, write and admin tokens, and a self-signed certificate.

Example:

  shardline secure --out /etc/shardline --host a,b,c
  set -a; . /etc/shardline/shardline.env; set +a`
}

func (c *secureCommand) Run(context.Context) error {
	path := func(name string) string { return filepath.Join(c.Out, name) }
	if _, err := os.Stat(path("shardline.env")); err == nil {
		return fmt.Errorf("%s exists, and a cluster may depend on it", path("shardline.env"))
	}
	if err := os.MkdirAll(c.Out, 0o755); err != nil {
		return err
	}
	env := fmt.Sprintf("SHARDLINE_SECRET=%s\nSHARDLINE_READ_TOKEN=%s\nSHARDLINE_WRITE_TOKEN=%s\nSHARDLINE_ADMIN_TOKEN=%s\n",
		rand.Text()+rand.Text(), rand.Text(), rand.Text(), rand.Text())
	if len(c.Host) > 0 {
		cert, key, err := selfSigned(c.Host)
		if err != nil {
			return err
		}
		if err := errors.Join(writeNew(path("cert.pem"), cert, 0o644), writeNew(path("key.pem"), key, 0o600)); err != nil {
			return err
		}
		env += fmt.Sprintf("SHARDLINE_TLS_CERT=%q\nSHARDLINE_TLS_KEY=%q\nSHARDLINE_CA_CERT=%[1]q\n", path("cert.pem"), path("key.pem"))
	}
	if err := writeNew(path("shardline.env"), []byte(env), 0o600); err != nil {
		return err
	}
	fmt.Println("wrote", path("shardline.env"))
	if len(c.Host) > 0 {
		fmt.Println("clients must trust", path("cert.pem"), "which expires on", time.Now().Add(certificateLife).Format(time.DateOnly))
	}
	return nil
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

// selfSigned is no authority, so that trusting it vouches for no other host.
func selfSigned(hosts []string) (certPEM, keyPEM []byte, err error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	template := &x509.Certificate{
		Subject:               pkix.Name{CommonName: "Shardline"},
		NotBefore:             time.Now().Add(-time.Hour),
		NotAfter:              time.Now().Add(certificateLife - time.Hour),
		KeyUsage:              x509.KeyUsageDigitalSignature,
		ExtKeyUsage:           []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
		BasicConstraintsValid: true,
	}
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	cert, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, nil, err
	}
	der, err := x509.MarshalPKCS8PrivateKey(key)
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der}), err
}
