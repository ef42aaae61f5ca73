package transport

import (
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"math/big"
	"time"
)

// MinSecretLength keeps a secret out of reach of guessing, which anyone who sees the certificate can try offline.
const MinSecretLength = 32

// mutualTLS derives one key and one self-signed certificate from the secret. Each side of a connection
// trusts that certificate alone, so it must prove that it has the secret. The certificate is valid at any
// time, so that no clock can part the cluster.
func mutualTLS(secret string) (*tls.Config, error) {
	if len(secret) < MinSecretLength {
		return nil, fmt.Errorf("the cluster secret has %d characters, want at least %d", len(secret), MinSecretLength)
	}
	seed, err := hkdf.Key(sha256.New, []byte(secret), nil, "shardline node key 1", ed25519.SeedSize)
	if err != nil {
		return nil, err
	}
	const name = "node.shardline.invalid"
	key := ed25519.NewKeyFromSeed(seed)
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1),
		DNSNames:     []string{name},
		NotBefore:    time.Unix(0, 0),
		NotAfter:     time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC),
		KeyUsage:     x509.KeyUsageDigitalSignature,
		ExtKeyUsage:  []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	// Ed25519 signs without randomness, so every node makes the same bytes.
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, err
	}
	cert, err := x509.ParseCertificate(der)
	if err != nil {
		return nil, err
	}
	trusted := x509.NewCertPool()
	trusted.AddCert(cert)
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: key, Leaf: cert}},
		ServerName:                  name,
		RootCAs:                     trusted,
		ClientCAs:                   trusted,
		ClientAuth:                  tls.RequireAndVerifyClientCert,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}, nil
}
