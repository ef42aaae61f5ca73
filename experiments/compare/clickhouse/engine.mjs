// Runs ClickHouse inside this process. Each line of input is {"queries": [...], "format": "..."}.
// The queries run at most argv[3] at a time, and one line of output says what they cost.
import { createInterface } from 'node:readline';
import { Session } from 'chdb';

const [dir, parallel] = process.argv.slice(2);
const sessions = Array.from({ length: Number(parallel) }, () => new Session(dir));
for (const session of sessions) session.query('SET allow_experimental_codecs = 1');

async function run({ queries, format }) {
  const reply = { bytes: 0, text: '' };
  const cpuBefore = process.cpuUsage();
  const began = performance.now();
  await Promise.all(sessions.map(async (session) => {
    while (queries.length > 0) {
      const result = await session.queryAsync(queries.shift(), { format });
      reply.bytes += result.bytes().length;
      if (format === 'TSV') reply.text += result.text();
    }
  }));
  const cpu = process.cpuUsage(cpuBefore);
  return { ...reply, wall: (performance.now() - began) / 1e3, cpu: (cpu.user + cpu.system) / 1e6 };
}

for await (const line of createInterface({ input: process.stdin })) {
  const reply = await run(JSON.parse(line)).catch((error) => ({ error: error.message }));
  console.log(JSON.stringify(reply));
}
for (const session of sessions) session.close();
