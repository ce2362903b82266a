import sys,re,collections
open_={};done=[]
for l in sys.stdin:
    m=re.search(r'(\d+\.\d+):\s+block:block_rq_(\w+): \S+ (\S+) .*\) (\d+) \+ (\d+)',l)
    if not m: continue
    t,k,rw,sec,n=float(m[1]),m[2],m[3],m[4],int(m[5])
    key=(sec if n else 'F',n)
    if k=='issue': open_[key]=(t,rw)
    elif key in open_: a,rw=open_.pop(key); done.append((a,t,rw,n))
st=collections.defaultdict(list)
for a,t,rw,n in done: st[rw].append((t-a,n))
for k,v in st.items():
    v.sort(); print(k,len(v),'MB',sum(n for _,n in v)//2048,'p50/99/max %.2f %.1f %.1f'%tuple(1e3*v[int(p*(len(v)-1))][0] for p in(.5,.99,1)))
done.sort(key=lambda d:d[1]); g=[]
for p,d in zip(done,done[1:]):
    gap=d[1]-max(p[1],d[0])
    if gap>.003: g.append('%.1f:%s/%dk/%.0f'%(d[1]%100,d[2],d[3]//2,gap*1e3))
print(len(g),' '.join(g[:45]))
