// A stock Nostr client against the real `moot relay` process. MOOT names the binary.
import assert from 'node:assert/strict'
import { spawn } from 'node:child_process'
import { randomBytes } from 'node:crypto'
import { once } from 'node:events'
import { mkdtempSync, rmSync } from 'node:fs'
import { tmpdir } from 'node:os'
import { join } from 'node:path'
import { createInterface } from 'node:readline'
import { after, before, test } from 'node:test'

import { nip77 } from 'nostr-tools'
import { fetchRelayInformation } from 'nostr-tools/nip11'
import * as blossom from 'nostr-tools/nipb7'
import { finalizeEvent, generateSecretKey, getPublicKey } from 'nostr-tools/pure'
import { Relay, useWebSocketImplementation } from 'nostr-tools/relay'
import { PlainKeySigner } from 'nostr-tools/signer'
import WebSocket from 'ws'

useWebSocketImplementation(WebSocket)

const PATIENCE_MS = 60_000
const data = mkdtempSync(join(tmpdir(), 'moot-relay-'))
let child, relay

before(async () => {
  const args = ['relay', '--listen', '127.0.0.1:0', '--data', data, '--threads', '2']
  child = spawn(process.env.MOOT, args, { stdio: ['ignore', 'pipe', 'inherit'] })
  const [url] = await once(createInterface({ input: child.stdout }), 'line')
  relay = await Relay.connect(url)
  relay.publishTimeout = relay.baseEoseTimeout = PATIENCE_MS
})

after(async () => {
  relay.close()
  child.kill('SIGTERM')
  const [code] = await once(child, 'exit')
  rmSync(data, { recursive: true })
  assert.equal(code, 0)
})

const now = () => Math.floor(Date.now() / 1000)
const sign = (key, fields) =>
  finalizeEvent({ kind: 1, created_at: now(), tags: [], content: '', ...fields }, key)

// The client drops whatever is wrongly signed or does not match the filter.
const query = filter =>
  new Promise(resolve => {
    const ids = []
    const subscription = relay.subscribe([filter], {
      onevent: event => ids.push(event.id),
      oneose: () => (subscription.close(), resolve(ids)),
    })
  })

test('publishes and queries text that needs every kind of escape', async () => {
  const content = 'quote " slash \\ / line\n\r\t\b\f nul \0 \x1f del \x7f é \u2028 🦀'
  const event = sign(generateSecretKey(), { content, tags: [['t', content], []] })
  await relay.publish(event)
  assert.deepEqual(await query({ '#t': [content] }), [event.id])
  assert.match(await relay.publish(event), /^duplicate:/)
})

test('receives live events, ephemeral ones included, which are not kept', async () => {
  const key = generateSecretKey()
  const filter = { authors: [getPublicKey(key)] }
  const event = sign(key, { kind: 20_001 })
  const received = await new Promise(onevent => {
    relay.subscribe([filter], { onevent, oneose: () => relay.publish(event) })
  })
  assert.equal(received.id, event.id)
  assert.deepEqual(await query(filter), [])
})

test('is told why a forgery is refused', async () => {
  const forged = { ...sign(generateSecretKey(), {}), content: 'changed' }
  await assert.rejects(relay.publish(forged), /invalid:/)
})

test('replaces a profile and deletes a note', async () => {
  const key = generateSecretKey()
  const old = sign(key, { kind: 0, created_at: now() - 9 })
  const profile = sign(key, { kind: 0 })
  const note = sign(key, {})
  const deletion = sign(key, { kind: 5, tags: [['e', note.id]] })
  for (const event of [old, profile, note, deletion]) await relay.publish(event)
  assert.deepEqual(await query({ authors: [note.pubkey], kinds: [0, 1] }), [profile.id])
})

test('reconciles by NIP-77', async () => {
  const key = generateSecretKey()
  const events = Array.from({ length: 100 }, (_, age) => sign(key, { created_at: now() - age, content: `${age}` }))
  await Promise.all(events.slice(1).map(event => relay.publish(event)))
  const ours = new nip77.NegentropyStorageVector()
  for (const event of events.slice(0, -1)) ours.insert(event.created_at, event.id)
  ours.seal()

  const [have, need] = [[], []]
  const error = await new Promise(onclose => {
    const callbacks = { onhave: id => have.push(id), onneed: id => need.push(id), onclose }
    new nip77.NegentropySync(relay, ours, { authors: [getPublicKey(key)] }, callbacks).start()
  })
  assert.deepEqual({ error, have, need }, { error: undefined, have: [events[0].id], need: [events[99].id] })
})

test('reads the NIP-11 document', async () => {
  const information = await fetchRelayInformation(relay.url)
  assert.deepEqual(information.supported_nips, [1, 9, 11, 77])
  assert.equal(information.limitation.max_limit, 500)
})

const fileServer = () => relay.url.replace(/^ws/, 'http')

test('uploads, checks, downloads and deletes a file by Blossom', async () => {
  const [author, stranger] = [0, 1].map(() => new blossom.BlossomClient(fileServer(), new PlainKeySigner(generateSecretKey())))
  const bytes = randomBytes(5_000_000)
  const { sha256, size, url } = await author.uploadBlob(new Blob([bytes]), 'text/html')
  assert.deepEqual([sha256, size], [await blossom.computeBlobSha256(bytes), bytes.length])
  await stranger.check(sha256)
  assert.ok(bytes.equals(Buffer.from(await stranger.download(sha256))))
  assert.equal((await fetch(url, { method: 'HEAD' })).headers.get('content-type'), 'application/octet-stream')
  await assert.rejects(stranger.delete(sha256), /403.*only the uploader/)
  await author.delete(sha256)
  await assert.rejects(stranger.check(sha256), /404/)
})

test('takes a token that names this server, and refuses one that names another', async () => {
  const key = generateSecretKey()
  const naming = servers => ({
    auth: true,
    onAuth: (_, hash) => blossom.createUploadAuth(async draft => finalizeEvent(draft, key), hash, { servers }),
  })
  const file = new Blob(['hello'])
  await assert.rejects(blossom.uploadBlob(fileServer(), file, naming('https://files.example')), /401/)
  const { sha256 } = await blossom.uploadBlob(fileServer(), file, naming(fileServer()))
  assert.equal(await (await blossom.downloadBlob(fileServer(), sha256)).text(), 'hello')
})
