package server

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/api"
)

// minTokenLength refuses tokens that could be guessed over the network.
const minTokenLength = 16

// TokenVariables name the read, write and admin tokens, in the environment and in a token file.
var TokenVariables = [...]string{"SHARDLINE_READ_TOKEN", "SHARDLINE_WRITE_TOKEN", "SHARDLINE_ADMIN_TOKEN"}

// SecretVariable names the cluster's secret there.
const SecretVariable = "SHARDLINE_SECRET"

// TokenVariable returns the one of those variables that a line of a token file sets, or "".
func TokenVariable(line string) string {
	name, _, _ := strings.Cut(strings.TrimPrefix(strings.TrimSpace(line), "export "), "=")
	name = strings.TrimSpace(name)
	if slices.Contains(TokenVariables[:], name) || name == SecretVariable {
		return name
	}
	return ""
}

// ParseTokens reads a token file. That is an environment file in which a variable may be set on several lines,
// so a node takes all of a role's tokens, and a shell that reads the same file is left with the last.
func ParseTokens(file []byte) (api.Tokens, error) {
	var t api.Tokens
	lists := [...]*[]string{&t.Read, &t.Write, &t.Admin}
	for line := range linesOf(file) {
		role := slices.Index(TokenVariables[:], TokenVariable(line))
		if role < 0 {
			continue
		}
		value := valueOf(line)
		if strings.ContainsAny(value, " \t\"'") {
			return t, fmt.Errorf("a line of %s holds a blank or a quote: write NAME=TOKEN and nothing else", TokenVariables[role])
		}
		*lists[role] = append(*lists[role], value)
	}
	if len(t.Write) == 0 {
		return t, fmt.Errorf("it has no line %s=TOKEN", TokenVariables[1])
	}
	return t, checkTokens(t)
}

// secretsIn returns those of a token file, in its order.
func secretsIn(file []byte) (secrets []string) {
	for line := range linesOf(file) {
		if TokenVariable(line) == SecretVariable {
			secrets = append(secrets, valueOf(line))
		}
	}
	return secrets
}

// SecretTrace returns the comment that replaces the line of a dropped secret. A node that is started with that secret knows its file by it.
func SecretTrace(line string) string { return traceOf(valueOf(line)) }

func traceOf(secret string) string {
	return fmt.Sprintf("# dropped secret %.8x", sha256.Sum256([]byte(secret)))
}

func hasHadSecret(file []byte, secret string) bool {
	return slices.Contains(secretsIn(file), secret) || strings.Contains(string(file), traceOf(secret))
}

func linesOf(file []byte) iter.Seq[string] {
	return strings.Lines(strings.TrimPrefix(string(file), "\ufeff"))
}

func valueOf(line string) string {
	_, value, _ := strings.Cut(strings.TrimSpace(line), "=")
	if n := len(value); n >= 2 && value[0] == value[n-1] && strings.ContainsAny(value[:1], `"'`) {
		return value[1 : n-1]
	}
	return value
}

func checkTokens(t api.Tokens) error {
	for _, token := range slices.Concat(t.Read, t.Write, t.Admin) {
		if len(token) < minTokenLength {
			return fmt.Errorf("a token has %d characters, want at least %d"+secureHelp, len(token), minTokenLength)
		}
		if token != strings.TrimSpace(token) { // so that it would differ from another only by what a header loses
			return errors.New("a token begins or ends with a blank")
		}
	}
	if len(t.Write) == 0 && len(t.Read)+len(t.Admin) > 0 {
		return errors.New("--read-token and --admin-token need --write-token")
	}
	for _, token := range t.Read {
		if slices.Contains(t.Write, token) || slices.Contains(t.Admin, token) {
			return errors.New("a read token must differ from the other tokens")
		}
	}
	return nil
}
