package e2e

import (
	"strings"
	"testing"
)

func TestATokenRevokedAtTheSecondSiteEndsAtTheFirst(t *testing.T) {
	t.Parallel()
	first, second, restored := newGuardedSite(t, 1), newGuardedSite(t, 1), newGuardedSite(t, 1)
	create := func(s *site, name string) string { return s.asRoot("token", "create", name, "--read", "{}") }
	backUp := func(s *site) (store string) {
		store = "file://" + t.TempDir()
		s.asRoot("backup", "--to", store)
		return store
	}
	first.wantAnswer(0, rootToken, "POST /write m power=1 1700000000000000000", "204")
	revoked, rotated, kept := create(first, "revoked"), create(first, "rotated"), create(first, "kept")
	first.asRoot("token", "group", "leavers", "--admin")
	second.asRoot("standby", "follow", "--from", backUp(first), "--tokens", "--wait")
	second.asRoot("standby", "promote")

	namesake := create(first, "namesake") // which the second site never had
	create(second, "namesake")
	for _, name := range []string{"revoked", "rotated", "namesake", "--group leavers"} {
		second.asRoot(append([]string{"token", "revoke"}, strings.Fields(name)...)...)
	}
	renewed := create(second, "rotated")

	// The second site is lost too, so its revocations must outlast a restore that brings no tokens.
	restored.wantText(restored.asRoot("restore", "--from", backUp(second)), "2 named tokens and groups were left out")
	first.asRoot("standby", "follow", "--from", backUp(restored), "--overwrite", "--wait")
	first.asRoot("standby", "promote")
	for token, status := range map[string]string{revoked: "401", rotated: "401", renewed: "401", kept: "200", namesake: "200"} {
		first.wantAnswer(0, token, "GET /api/v1/boards", status)
	}
	if listed := first.asRoot("token", "list"); strings.Contains(listed, "leavers") {
		t.Errorf("the first site has kept the group:\n%s", listed)
	}
}

func TestARestoreLeavesOutATokenThatALaterBackupShowsAsRevoked(t *testing.T) {
	t.Parallel()
	s, restored, to := newGuardedSite(t, 1), newGuardedSite(t, 1), "file://"+t.TempDir()
	revoked, kept := s.asRoot("token", "create", "revoked", "--read", "{}"), s.asRoot("token", "create", "kept", "--read", "{}")
	first := backupID.FindString(s.asRoot("backup", "--to", to))
	s.asRoot("token", "revoke", "revoked")
	s.asRoot("backup", "--to", to)
	restored.wantText(restored.asRoot("restore", "--from", to, "--backup", first, "--tokens"), "1 of the backup's named tokens")
	restored.wantAnswer(0, revoked, "GET /api/v1/boards", "401")
	restored.wantAnswer(0, kept, "GET /api/v1/boards", "200")
}
