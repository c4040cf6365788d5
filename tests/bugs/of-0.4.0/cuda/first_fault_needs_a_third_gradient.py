"""With buffers= and a global batch, as under Megatron, survivors need more memory at a fault.

The product is unchanged, and on CPUs. A limit on each rank's memory plays the GPU's size. It holds
for steps 8 to 12, at what the rank then uses and 60% of its gradients more. The survivor that takes a lost
batch first clones all its gradients. It dies, its batches go to the next, and so on.

--control has the same limit, and no kill. --real uses the machine's GPUs.
"""

from lab import ROUTE, Job, end

SCRIPT = """
import resource
job = firstfault.torch.join("checkpoints", checkpoint_steps=1000)
torch.manual_seed(0)
model = nn.Sequential(*(nn.Linear(1024, 1024, bias=False) for _ in range(64))).to(DEVICE)
optimizer = torch.optim.SGD(model.parameters(), lr=1e-3, foreach=False)
main_grads = [torch.zeros_like(each) for each in model.parameters()]
size = sum(each.nbytes for each in main_grads)
job.track(model, optimizer)

def limit():
    if DEVICE.type == "cuda":
        torch.cuda.empty_cache()
        most = torch.cuda.memory_reserved() + 0.6 * size
        return torch.cuda.set_per_process_memory_fraction(most / torch.cuda.mem_get_info()[1])
    used = next(int(line.split()[1]) for line in open("/proc/self/status") if "VmData" in line)
    resource.setrlimit(resource.RLIMIT_DATA, (int(used * 1024 + 0.6 * size), -1))

while step := job.begin(16, global_batches=3):
    if step.number == 8 and not job.generation:
        limit()
    if (job.replica, step.number) == (2, 12) and not CONTROL and once("kill"):
        os.kill(os.getpid(), signal.SIGKILL)
    for batches in step.rounds(buffers=main_grads):
        for batch in batches:
            for main in main_grads:  # as a fused backward pass adds to them
                main[:4] += torch.randn(4, 1024, generator=torch.Generator().manual_seed(batch)).to(DEVICE)
    if job.reduce(step):
        for parameter, main in zip(model.parameters(), main_grads):
            parameter.grad = main
        optimizer.step()
        for parameter, main in zip(model.parameters(), main_grads):
            parameter.grad = None
            main.zero_()
        job.end(step)
        if step.number == 12:  # a joiner's copy is made in host memory, which is not what is played
            resource.setrlimit(resource.RLIMIT_DATA, (-1, -1))
        note(replica=job.replica, generation=job.generation, step=step.number)
"""

job = Job(
    SCRIPT,
    "--local-hosts=3 --spares=3",
    limit_s=200,
    ROUTE="real" if ROUTE == "real" else "cpu",
    MALLOC_MMAP_THRESHOLD_=65536,
)
if not any(each["step"] == 11 for each in job.notes):
    raise RuntimeError("the job did not train under its limit")
if job.said(r"apart\.py.* in take") and job.said("allocate"):
    died = job.said(r"Verdict: .* node[01]|full restart|starting at step 0")
    end(True, f"sound survivors ran out of memory in Aside.take; {died}")
if job.status != 0 or any(each["generation"] for each in job.notes if each["replica"] < 2):
    raise RuntimeError(
        f"the job ended with {job.status}, or restarted a survivor, for another cause"
    )
end(False, "the survivors stayed within their memory, and trained to the end")
