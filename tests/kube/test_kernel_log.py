import asyncio

from firstfault.integrations.kubernetes import kernel_log

XID = "4,{},9,-;NVRM: Xid (PCI:0000:3b:00): 79, 100% of the GPU has fallen off the bus.\n"


def test_only_new_records_are_copied_and_as_they_are(tmp_path):
    device, copy = tmp_path / "kmsg", tmp_path / "kernel.log"
    device.write_text(XID.format(1))

    async def copied():
        copying = asyncio.create_task(kernel_log.copy(device, copy))
        await asyncio.sleep(0)
        with device.open("a") as file:
            file.write(XID.format(2))
        while not (copying.done() or copy.read_text()):
            await asyncio.sleep(0.01)

    asyncio.run(copied())
    assert copy.read_text() == XID.format(2)
