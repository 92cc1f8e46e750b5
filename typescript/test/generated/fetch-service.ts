// Makes every call through OpenAPI Generator's typescript-fetch client. GeneratedClientsIT generates it, and runs this.
import assert from 'node:assert/strict';
import { writeFileSync } from 'node:fs';
import { Configuration, DefaultApi, ProblemFromJSON, ReceiptToJSON } from './fetch/index.js';

const as = (accessToken?: string) => new DefaultApi(new Configuration({ basePath: process.env.URL, accessToken }));
const tenant = 'fetch';
const stream = '請求/7 +';
const data = { cents: 12 };

async function main() {
  const signup = as(process.env.PROVISIONER);
  const api = as((await signup.createTenant({ newTenant: { name: tenant } })).key);

  const first = { tenant, stream, append: { events: [{ id: 'a', type: 'Paid', data, metadata: data }] } };
  assert.equal((await api.append(first)).duplicate, false);
  assert.equal((await api.append(first)).duplicate, true);
  const binary = { tenant, stream, append: { expectedVersion: 1, events: [{ dataBase64: 'AP8=' }] } };
  const { token } = await api.append(binary);
  assert.equal(ProblemFromJSON(await api.append(binary).catch((error) => error.response.json())).currentVersion, 2);
  const { events, next } = await api.read({ tenant, stream, token });
  assert.deepEqual([events[0].data, events[0].metadata, events[1].dataBase64, next], [data, data, 'AP8=', null]);
  assert.equal((await api.importEvents({ body: JSON.stringify({ tenant, stream: 'z', id: 'é', data }) })).written, 1);
  assert.equal((await api.listStreams({ tenant, prefix: stream })).streams[0].name, stream);
  const receipt = await api.receipt({ tenant, stream: 'z', id: 'é' });
  writeFileSync(`${tenant}.receipt`, JSON.stringify(ReceiptToJSON(receipt)));

  const { cursor } = await api.tenantFeed({ tenant });
  assert.equal((await api.streamFeed({ tenant, stream, type: ['Paid', 'Void'] })).events.length, 1);
  assert.equal((await as(process.env.ADMIN).allTenantsFeed({ limit: 1 })).events.length, 1);
  const named = { tenant, name: 'p' };
  assert.equal((await api.loadPosition(named)).cursor, null);
  assert.equal((await api.savePosition({ ...named, savePosition: { cursor } })).version, 1);
  assert.equal((await api.resetPosition({ ...named, start: 'beginning' })).version, 2);
  assert.equal((await api.listPositions({ tenant })).positions[0].lag, 3);
  assert.equal((await api.deletePosition(named)).deleted, true);
  const batch = await api.nextBatch({ ...named, ticket: {} });
  assert.equal(batch.events.length, 3);
  await api.leaveGroup({ ...named, ticket: { ticket: batch.ticket } });
  assert.deepEqual((await api.nextBatch({ ...named, wait: 0, ticket: {} })).events, []);

  const occurredAt = new Date('2026-03-01T09:30:00Z');
  const several = { tenant, appends: { appends: [{ stream: 'm', events: [{ id: 'u/1', data, occurredAt }] }] } };
  assert.deepEqual((await api.appendAtomic(several)).versions, [1]);
  assert.equal((await api.appendBatch(several)).results[0].status, 200);
  assert.deepEqual((await api.findEvent({ tenant, stream: 'm', id: 'u/1' })).occurredAt, occurredAt);

  assert.equal((await signup.setQuota({ tenant, quota: { quota: 9e6 } })).quota, 9e6);
  assert.deepEqual((await signup.freeze({ tenant })).unconfirmed, []);
  assert.deepEqual((await signup.unfreeze({ tenant })).unconfirmed, []);
  assert.deepEqual(
    (await signup.revokeCredential(await signup.createCredential({ tenant, newCredential: {} }))).unconfirmed,
    [],
  );
  assert.equal((await api.listNodes()).nodes[0].http, process.env.URL);
  assert.equal((await api.health()) + (await api.readiness()), 'alive\nready\n');
  assert.match(await api.metrics(), /hawser_/);
}

void main();
