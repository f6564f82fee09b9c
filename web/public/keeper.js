// Holds the app's page in the browser's memory, so that a reload finds it. See src/welcome/keep.ts.

let address;

self.onconnect = ({ ports: [port] }) => {
  port.onmessage = ({ data }) => {
    address ??= URL.createObjectURL(new Blob([data], { type: "text/html;charset=utf-8" }));
    port.postMessage(address);
  };
};
