package backups

import "testing"

func TestANodesCredentialsGoOnlyToItsOwnEndpoint(t *testing.T) {
	for _, c := range []struct {
		name, own string
		asked     Location
		key       string // that signs; empty for a refusal
	}{
		{"no endpoint named", "https://own.example", Location{}, "node"},
		{"its own named", "https://own.example", Location{Endpoint: "https://own.example/"}, "node"},
		{"another named", "https://own.example", Location{Endpoint: "https://other.example"}, ""},
		{"its own without TLS", "https://own.example", Location{Endpoint: "http://own.example"}, ""},
		{"it has none", "", Location{Endpoint: "https://other.example"}, ""},
		{"another with a key", "https://own.example", Location{Endpoint: "https://other.example", KeyID: "client"}, "client"},
	} {
		env := map[string]string{"AWS_ENDPOINT_URL": c.own, "AWS_ACCESS_KEY_ID": "node", "AWS_SECRET_ACCESS_KEY": "node", "AWS_SESSION_TOKEN": "node"}
		c.asked.URL = "s3://bucket/x"
		got, err := c.asked.WithNodeEnvironment(func(name string) string { return env[name] })
		if got.KeyID != c.key || (err != nil) != (c.key == "") || c.key != "node" && got.Secret+got.Token != "" {
			t.Errorf("%s: got the key %q, the token %q and %v", c.name, got.KeyID, got.Token, err)
		}
	}
}
