// Makes every call through openapi-fetch, with openapi-typescript's types. GeneratedClientsIT generates them, and runs this.
import assert from 'node:assert/strict';
import { writeFileSync } from 'node:fs';
import createClient from 'openapi-fetch';
import type { paths } from './types.js';

const as = (key?: string) =>
  createClient<paths>({ baseUrl: process.env.URL, headers: { authorization: `Bearer ${key}` } });
const path = { tenant: 'types', stream: '請求/7 +', name: 'p' };
const params = { path };
const data = { cents: 12 };
const T = '/v1/tenants/{tenant}';
const S = `${T}/streams/{stream}`;
const P = `${T}/positions/{name}`;

async function ok<D>(call: Promise<{ data?: D; error?: unknown }>): Promise<D> {
  const reply = await call;
  assert.equal(reply.error, undefined);
  return reply.data as D;
}

async function main() {
  const signup = as(process.env.PROVISIONER);
  const api = as((await ok(signup.POST('/v1/tenants', { body: { name: path.tenant } }))).key);

  const first = { params, body: { events: [{ id: 'a', type: 'Paid', data, metadata: data }] } };
  assert.equal((await ok(api.POST(`${S}/events`, first))).duplicate, false);
  assert.equal((await ok(api.POST(`${S}/events`, first))).duplicate, true);
  const binary = { params, body: { expected_version: 1, events: [{ data_base64: 'AP8=' }] } };
  const { token } = await ok(api.POST(`${S}/events`, binary));
  assert.equal((await api.POST(`${S}/events`, binary)).error?.current_version, 2);
  const { events, next } = await ok(api.GET(`${S}/events`, { params: { path, query: { token } } }));
  assert.deepEqual([events[0].data, events[0].metadata?.cents, events[1].data_base64, next], [data, 12, 'AP8=', null]);
  const line = JSON.stringify({ tenant: path.tenant, stream: 'z', id: 'é', data });
  assert.equal((await ok(api.POST('/v1/import', { body: line, bodySerializer: String }))).written, 1);
  assert.equal((await ok(api.GET(`${T}/streams`, { params }))).streams[1].name, path.stream);
  writeFileSync(
    `${path.tenant}.receipt`,
    JSON.stringify(await ok(api.GET(`${S}/receipt`, { params: { path, query: { version: 1 } } }))),
  );

  const { cursor } = await ok(api.GET(`${T}/feed`, { params }));
  assert.equal(
    (await ok(api.GET(`${S}/feed`, { params: { path, query: { type: ['Paid', 'Void'] } } }))).events.length,
    1,
  );
  assert.equal((await ok(as(process.env.ADMIN).GET('/v1/feed', { params: { query: { limit: 1 } } }))).events.length, 1);
  assert.equal((await ok(api.GET(P, { params }))).cursor, null);
  assert.equal((await ok(api.PUT(P, { params, body: { cursor } }))).version, 1);
  assert.equal((await ok(api.POST(`${P}/reset`, { params: { path, query: { start: 'beginning' } } }))).version, 2);
  assert.equal((await ok(api.GET(`${T}/positions`, { params }))).positions[0].lag, 3);
  assert.equal((await ok(api.DELETE(P, { params }))).deleted, true);
  const batch = await ok(api.POST(`${T}/groups/{name}/next`, { params, body: {} }));
  assert.equal(batch.events.length, 3);
  await ok(api.POST(`${T}/groups/{name}/leave`, { params, body: { ticket: batch.ticket } }));
  assert.equal((await ok(api.GET(`${T}/positions`, { params }))).positions[0].lag, 0);

  const used = { id: 'u/1', data, occurred_at: '2026-03-01T09:30:00Z' };
  const several = { params, body: { appends: [{ stream: path.stream, events: [used] }] } };
  assert.deepEqual((await ok(api.POST(`${T}/appends`, several))).versions, [3]);
  assert.equal((await ok(api.POST(`${T}/batch`, several))).results[0].status, 200);
  const found = await ok(api.GET(`${S}/events/{id}`, { params: { path: { ...path, id: used.id } } }));
  assert.equal(found.occurred_at, used.occurred_at);

  assert.equal((await ok(signup.PUT(`${T}/quota`, { params, body: { quota: 9e6 } }))).quota, 9e6);
  assert.deepEqual((await ok(signup.POST(`${T}/freeze`, { params }))).unconfirmed, []);
  assert.deepEqual((await ok(signup.POST(`${T}/unfreeze`, { params }))).unconfirmed, []);
  const second = await ok(signup.POST(`${T}/credentials`, { params, body: { label: 'second' } }));
  assert.deepEqual(
    (await ok(signup.POST('/v1/credentials/{credential}/revoke', { params: { path: second } }))).unconfirmed,
    [],
  );
  assert.equal((await ok(api.GET('/v1/nodes'))).nodes[0].http, process.env.URL);
  assert.equal(await ok(api.GET('/healthz', { parseAs: 'text' })), 'alive\n');
  assert.equal(await ok(api.GET('/readyz', { parseAs: 'text' })), 'ready\n');
  assert.match(await ok(api.GET('/metrics', { parseAs: 'text' })), /hawser_/);
}

void main();
