import { createPrivateKey, X509Certificate } from 'node:crypto';
import { once } from 'node:events';
import { readFileSync } from 'node:fs';
import { createServer } from 'node:https';
import { join } from 'node:path';

/** A server on loopback with the present HTTPS certificate of a test cluster's node. `answer` scripts its replies. */
export async function standIn(t, cluster, node, answer) {
  const requests = [];
  const server = createServer(certificateOf(cluster.file(`node-${node}/keys`)), async (request, response) => {
    const body = Buffer.concat(await request.toArray().catch(() => [])).toString();
    const reply = (status, json) =>
      response.writeHead(status).end(typeof json === 'string' ? json : JSON.stringify(json));
    const refuse = (status, code, more) => reply(status, { code, detail: code, ...more });
    if (request.url === '/healthz') return stand.frozen || reply(200, 'alive');
    const history = request.headers['hawser-history'];
    requests.push({ url: request.url, body, history });
    return stand.frozen || answer({ url: request.url, body, history, reply, refuse, response, count: requests.length });
  });
  await once(server.listen(0, '127.0.0.1'), 'listening');
  t.after(() => server.close().closeAllConnections());
  const stand = { url: `https://127.0.0.1:${server.address().port}`, requests, frozen: false };
  return stand;
}

/** A node's key file has DER values among other bytes. The HTTPS certificate is the last of its chain. */
function certificateOf(keys) {
  const file = readFileSync(join(keys, 'current.key'), 'utf8');
  const within = (name, read) => {
    const bytes = Buffer.from(new RegExp(`^${name} = (.*)$`, 'm').exec(file)[1], 'base64');
    return [...bytes.keys()].flatMap((at) => {
      try {
        return read(bytes.subarray(at));
      } catch {
        return [];
      }
    });
  };
  const leaf = within('issued', (der) => new X509Certificate(der)).at(-1);
  const key = within('secret', (der) => createPrivateKey({ key: der, format: 'der', type: 'pkcs8' })).find((each) =>
    leaf.checkPrivateKey(each),
  );
  return { cert: String(leaf), key: key.export({ format: 'pem', type: 'pkcs8' }) };
}
