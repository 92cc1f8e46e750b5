// Times the built client on a tenant of its own: node bench/speed.js PROFILE TENANT [SECONDS]
import { connect, newId } from '../lib/index.js';

const [profile, name, seconds = '5'] = process.argv.slice(2);
const WARM_UP_SECONDS = 30;
const hawser = await connect({ profile });
const tenant = hawser.tenant(name);

const invoice = (lines) => ({
  account: 'account-7',
  lines: Array.from({ length: lines }, (_, i) => ({
    item: `seat ${i}`,
    cents: 1200 + i,
    note: 'billed monthly in advance',
  })),
});

/** `work` returns how many events it carried. */
async function time(what, data, work) {
  const [began, cpu] = [performance.now(), process.cpuUsage()];
  const events = await work();
  const { user, system } = process.cpuUsage(cpu);
  const rate = Math.round((1000 * events) / (performance.now() - began));
  console.log(
    `${what}, ${JSON.stringify(data).length} B: ${rate} events/s, ${((user + system) / events).toFixed(1)} µs of CPU each`,
  );
  return events;
}

async function append(data, callers, streams, size, duration = seconds) {
  const end = performance.now() + 1000 * duration;
  let events = 0;
  const caller = async (_, i) => {
    for (; performance.now() < end; events += size) {
      await tenant.append(
        `s-${i % streams}`,
        Array.from({ length: size }, () => ({ id: newId(), type: 'Invoiced', data })),
      );
    }
  };
  await Promise.all(Array.from({ length: callers }, caller));
  return events;
}

async function follow(cursor, total) {
  let events = 0;
  for await (const batch of tenant.feed().follow({ cursor })) if ((events += batch.events.length) >= total) break;
  return events;
}

/** Appends, and ends when a follower that was waiting for them has them all. */
async function live(data) {
  const stop = new AbortController();
  const { cursor } = await tenant.feed().page({ start: 'end' });
  let [events, total] = [0, Infinity];
  const following = (async () => {
    for await (const batch of tenant.feed().follow({ cursor, signal: stop.signal })) {
      if ((events += batch.events.length) >= total) break;
    }
  })();
  total = await append(data, 16, 16, 100);
  if (events >= total) stop.abort();
  await following;
  return events;
}

async function work(cursor, total) {
  const stop = new AbortController();
  let events = 0;
  await tenant.positions.reset('bench', { cursor });
  await tenant.work('bench', (batch) => (events += batch.length) >= total && stop.abort(), { signal: stop.signal });
  return events;
}

await append(invoice(1), 256, 256, 1, WARM_UP_SECONDS);
for (const data of [invoice(1), invoice(30)]) {
  const { cursor } = await tenant.feed().page({ start: 'end' });
  let total = await time('1 event an append, 256 streams', data, () => append(data, 256, 256, 1));
  total += await time('1 event an append, 256 callers on 1 stream', data, () => append(data, 256, 1, 1));
  total += await time('100 events an append, 16 streams', data, () => append(data, 16, 16, 100));
  await time('following a backlog', data, () => follow(cursor, total));
  await time('one worker', data, () => work(cursor, total));
  await time('appending by 100 and following, together', data, () => live(data));
}
hawser.close();
