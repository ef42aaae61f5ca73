# A second restore forgot the operator's own retention rules

State: fixed

**Found by** a tester, a model..

**How it showed.** An exemption was set, a restore was abandoned, and another succeeded. The exemption was gone.

**Cause.** The first restore suspended it with the rules of its backup, and the second replaced all suspended rules.

**Fix.** The topology notes which rules a restore brought, and only those give way. Keeping all would let a mistaken rule of the newer backup outrank the older one's. Until cluster version 6, such a restore is [refused](second_restore_in_upgrade_keeps_first_rules.md).

**Tests.** `TestASecondRestoreKeepsTheOperatorsRulesAndNotTheFirstBackups`, under the mutant `restore-own-rules`.

**Cost.** A field in the topology.
