"""The fields of Kubernetes' objects that matter here. Thousands are kept, so the rest is not."""

from datetime import datetime

from msgspec import Struct, field

CORDONED_BY = "firstfault/cordoned-by"  # on a node, while its cordon is ours
CORDONED_FOR = "firstfault/cordoned-for"
INTERRUPTED = "firstfault/interrupted"  # on a Job that was stopped only because its pods went


class _Part(Struct, frozen=True, kw_only=True, rename="camel"):
    pass


class Metadata(_Part, frozen=True, kw_only=True):
    name: str
    uid: str = ""
    resource_version: str = ""
    creation_timestamp: str = ""
    deletion_timestamp: datetime | None = None  # the end of its grace period
    deletion_grace_period_seconds: int = 0
    labels: dict[str, str] = {}
    annotations: dict[str, str] = {}


class Object(_Part, frozen=True, kw_only=True):
    metadata: Metadata


class Taint(_Part, frozen=True, kw_only=True):
    key: str
    effect: str
    value: str = ""


class Toleration(_Part, frozen=True, kw_only=True):
    key: str = ""
    effect: str = ""
    operator: str = "Equal"
    value: str = ""
    toleration_seconds: int | None = None

    def lasts_under(self, taint: Taint) -> bool:
        matches = self.key in ("", taint.key) and self.effect in ("", taint.effect)
        has_value = self.operator == "Exists" or self.value == taint.value
        return matches and has_value and self.toleration_seconds is None


class Condition(_Part, frozen=True, kw_only=True):
    type: str
    status: str


class NodeSpec(_Part, frozen=True, kw_only=True):
    unschedulable: bool = False
    taints: tuple[Taint, ...] = ()


class NodeStatus(_Part, frozen=True, kw_only=True):
    conditions: tuple[Condition, ...] = ()


class Node(Object, frozen=True, kw_only=True):
    spec: NodeSpec = NodeSpec()
    status: NodeStatus = NodeStatus()

    @property
    def is_ready(self) -> bool:
        return Condition(type="Ready", status="True") in self.status.conditions


class Terminated(_Part, frozen=True, kw_only=True):
    reason: str = ""


class ContainerState(_Part, frozen=True, kw_only=True):
    terminated: Terminated = Terminated()


class ContainerStatus(_Part, frozen=True, kw_only=True):
    name: str = ""
    restart_count: int = 0
    last_state: ContainerState = ContainerState()


class PodSpec(_Part, frozen=True, kw_only=True):
    node_name: str = ""
    tolerations: tuple[Toleration, ...] = ()


class PodStatus(_Part, frozen=True, kw_only=True):
    phase: str = "Pending"
    address: str = field(default="", name="podIP")
    conditions: tuple[Condition, ...] = ()
    init_container_statuses: tuple[ContainerStatus, ...] = ()


class Pod(Object, frozen=True, kw_only=True):
    spec: PodSpec = PodSpec()
    status: PodStatus = PodStatus()

    @property
    def is_on_its_node(self) -> bool:
        """One that is deleted by force shows for a moment, with no grace in which to move."""
        is_gone = self.is_leaving and not self.metadata.deletion_grace_period_seconds
        has_ended = self.status.phase in ("Succeeded", "Failed")
        return bool(self.spec.node_name) and not (is_gone or has_ended)

    @property
    def is_leaving(self) -> bool:
        return self.metadata.deletion_timestamp is not None

    @property
    def is_ready(self) -> bool:
        return Condition(type="Ready", status="True") in self.status.conditions

    @property
    def job_uid(self) -> str:
        return self.metadata.labels.get("batch.kubernetes.io/controller-uid", "")

    @property
    def train(self) -> ContainerStatus:
        found = (each for each in self.status.init_container_statuses if each.name == "train")
        return next(found, ContainerStatus())


class Template(_Part, frozen=True, kw_only=True):
    spec: PodSpec = PodSpec()


class JobSpec(_Part, frozen=True, kw_only=True):
    suspend: bool = False
    backoff_limit: int | None = None
    template: Template = Template()


class Job(Object, frozen=True, kw_only=True):
    spec: JobSpec = JobSpec()

    @property
    def title(self) -> str:
        """Its name in the ledger, which outlives it. A later Job may be named as it is."""
        return f"{self.metadata.name}.{self.metadata.uid[:8]}"


class Secret(Object, frozen=True, kw_only=True):
    data: dict[str, bytes] = {}
