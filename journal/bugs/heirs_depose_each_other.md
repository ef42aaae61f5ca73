# Slow heirs deposed each other

State: fixed

**Found by** a model that read the code of reigns as a sceptic, before their release.

**How it showed.** With checkpoints of 2 to 5 s and the third machine back, a group went through up to 19 reigns, and had no leader for 82 s.

**Cause.** An heir's replica is halted while it stores its checkpoint. The other two took it for gone, and began a reign whose heir was then halted in turn.

**Fix.** A node says which replica it is making an heir, and the others wait up to 10 s for it.

**Test.** `TestASlowHeirIsNotDeposed`.
